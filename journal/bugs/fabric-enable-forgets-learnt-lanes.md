# After `fi_enable`, an index whose lone lane had died lost the lanes that it had learnt

**Status:** fixed.

**Found by** independent testing of the libfabric provider, as a regression from [another fix](fabric-neighbour-stays-merged.md).

**How it showed.** A node was used by lane 0 alone and by lane 1 alone, and lane 1 died. After one rejected write and `fi_enable`, every
write by the second index gave `FI_EHOSTUNREACH`.

**Cause.** The endpoint that they had shared was given up, since it had been made with the other address. The new one had only the dead lane.

**Fix.** The old `Peer` is kept as a spare. When a stranger with one of its lanes is about to ask, it asks too. If its node answers and still has
that lane, it absorbs the stranger; if the stranger's answers first, it is the other way round. So a neighbour on that port is still found.

**Cost.** A second question after such a failure, and an idle endpoint for each such peer that never returns.

**Test.** `Recovery.ALoneLaneThatHasDiedKeepsTheOthersAcrossFailuresThoughAnotherWasUsedFirst` in tests/libfabric/recovery_test.cpp, which fails without the fix.
