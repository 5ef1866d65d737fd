# `FI_FENCE` did not order a whole name and one of its lanes, if another of its lanes was used first

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** A peer was in the vector by lane 0, by lane 1 and by its whole name, and lane 0 was used first. A block
by the whole name and a fenced add by lane 1 tore in about half of all rounds, and an add passed a failed write.

**Cause.** A `Peer` was known only by the address that had made it. So were its leftover and its unread failure.

**Fix.** All three go by [the address that the node itself tells](fabric-two-spellings-skip-fence.md). At first they kept every spelling
that had been used, and then [a neighbour on an old port stayed merged](fabric-neighbour-stays-merged.md).

**Test.** `Recovery.AWholeNameIsOnePeerWithOneOfItsLanesThoughAnotherWasUsedFirst`,
`.AWholeNameMakesOnePeerOfTwoOfItsLanesThatWereUsedApart` and `.AWholeNameJoinsTwoBusySelectionsAndIsFencedBehindBoth` in
tests/libfabric/recovery_test.cpp. The last used to expect `-FI_EAGAIN` of the joining call, which no longer has to wait.
`.AnAddressThatJoinsTwoBusyPeersWaitsForOneOfThem` has a call that still must.
