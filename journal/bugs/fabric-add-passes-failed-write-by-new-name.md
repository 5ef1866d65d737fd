# A fenced add by a node's old name was applied after the block by its new name had failed

**Status:** fixed.

**Found by** independent testing of [the fix for a renumbered peer](fabric-renumbered-peer-skips-fence.md).

**How it showed.** The node's first card was renumbered, and it was paused for 3 s. The first write by the new name gave `FI_EHOSTUNREACH`. The add behind it
succeeded, and the counter announced a block of which no byte had come.

**Cause.** The known peer was held only while the new name's question was open. When that failed, the add was let go without the failure, and had two seconds of its own.

**Fix.** A stranger's failure is noted as a removed peer's is. It sticks to each peer that the stranger resembles, and to one that is found to later, for what was posted before the error was read.
An address that has been answered before resembles just the node that it led to, so this covers a relay too.

**Cost.** An address that has never been answered, of a node that is dead, [fails a living one](fabric-one-lane-neighbour-stays-merged.md) that has half of its lanes. A relay that has gone down fails
the peer behind it at each try, though that has other addresses.

These rules have since given way to [one invariant](fabric-add-passes-block-by-later-lane-after-restart.md).

**Test.** `NewName.AWriteThatFailsBeforeItIsAnsweredStopsASignalByTheOldOne` and `Recovery.AWriteThatFailsAtARelayWhichOnceLedToTheNodeStopsASignal` in tests/libfabric/recovery_test.cpp, which fail without the fix.
`Recovery.ANodeThatHasDiedFailsNoOtherThatListsHalfOfItsLanes` bounds the cost.
