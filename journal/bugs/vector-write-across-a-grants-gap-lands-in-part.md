# A rejected `fi_writev` landed in part, if its key was a grant's

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** Three segments were written to pages 0 to 2 of a grant of pages 0 and 2. Page 0 was overwritten.

**Cause.** The checks ahead of such a call covered only the two ends of each remote segment.

**Fix.** `Endpoint::check` has the target judge a whole range. It is sent as the empty last piece of a put or a get,
which older targets understand too. A call of several words checks each, which doubles its operations.

**Test.** `Errors.ACallOfManyPartsAcrossAGrantsGapIsRejectedWhole` in tests/libfabric, and
`Grants.ACheckCoversAllOfItsRangeAndMovesNothing` in tests/node.
