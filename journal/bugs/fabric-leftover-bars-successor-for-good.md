# A peer that came back without its first lane could never be reached again

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** A write to a dead peer failed. The peer was started again without its first lane, and its new address took
the place of the old. Every write gave `FI_EHOSTUNREACH`, until the domain was closed.

**Cause.** [The old endpoint](fabric-reinserted-peer-old-write-lands.md) held the new one's work until its reset was answered. That
reset went by the old address, to which the node rightly no longer answered. With the old address left in the vector, the new one
shared its endpoint, with the same result.

**Fix.** Only a reset of the old endpoint ends the doubt, but it need not go by the old address. With
`Endpoint::redirect()`, the reset goes by the address of whoever is waiting. If that node lacks the old first lane, a neighbour could
be answering, so the answer frees that address alone and the leftover is kept. A shared endpoint becomes a leftover too, if the first
operation after `fi_enable` is by another address.

**Cost.** `redirect()` took only a whole address. It now takes any, by the rules of `connect()`. Nothing changes on the wire.

**Test.** `Recovery.APeerThatComesBackWithoutItsFirstLaneIsReachedInPlaceOfItsOldAddress` and `...BesideItsOldAddress` in
tests/libfabric/recovery_test.cpp, which fail without the fix. The call's own are in tests/node/learning_test.cpp.
`Recovery.ANeighbourOnOneOfAPeersOldPortsDoesNotAnswerForItsLateWrite` fails if any answer drops the leftover.
