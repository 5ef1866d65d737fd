# A neighbour whose only lane was a peer's old port stayed one peer with it

**Status:** fixed.

**Found by** independent testing of [the fix for two spellings](fabric-two-spellings-skip-fence.md).

**How it showed.** Writes by the peer's old address failed after every `fi_enable`, if the neighbour was used first.

**Cause.** That address had every lane of the neighbour's, and was joined to it without asking.

**Fix.** An address that has lanes which a node has not told of, and another first lane, asks for itself. If both are asking at once and the
neighbour answers first, they are still joined until the next failure: otherwise a fence could pass work for a node that has lost its other cards.

**Test.** `Recovery.ANeighbourOfOneLaneIsNotTakenForThePeerWhoseOldAddressHasIt` in tests/libfabric/recovery_test.cpp, which fails without the fix.
