# `FI_FENCE` did not order a whole name and one of its lanes, if another of its lanes was used first

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** A peer was in the vector by lane 0, by lane 1 and by its whole name, and lane 0 was used first. A block
by the whole name and a fenced add by lane 1 tore in about half of all rounds, and an add passed a failed write.

**Cause.** A `Peer` was known only by the address that had made it. So were its leftover and its unread failure.

**Fix.** All three keep every spelling that has been used, and any of them may match. An address that matches several
`Peer`s merges them. One endpoint is kept, and takes over the others' indices and failures; theirs become leftovers if in doubt.

**Cost.** No fence can order two of Stile's endpoints, so the merging call gives `-FI_EAGAIN` while two have work outstanding.
A spelling is kept for as long as its `Peer`. If a neighbour comes by all of its ports meanwhile, the two nodes are taken
for one, and operations fail, until every index of both has been removed.

**Test.** `Recovery.AWholeNameIsOnePeerWithOneOfItsLanesThoughAnotherWasUsedFirst`,
`.AWholeNameMakesOnePeerOfTwoOfItsLanesThatWereUsedApart` and `.AWholeNameWaitsForOneOfTwoBusySelectionsBeforeItJoinsThem` in
tests/libfabric/recovery_test.cpp, which fail without the fix.
