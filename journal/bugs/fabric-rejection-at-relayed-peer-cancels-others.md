# A write that a node behind a relay rejected cancelled a sound peer's libfabric fence

**Status:** fixed in part: a write with a wrong key still does that.

**Found by** independent testing of [the fence's invariant](fabric-add-passes-block-by-later-lane-after-restart.md), as a regression from it.

**How it showed.** One node was used by its name. Another, behind a relay, rejected a write that was out of bounds. The first node's next fence gave `FI_ECANCELED`, in 10 of 10.

**Cause.** A relay may follow a node to its successor, so the two processes must be shown to have run at once. Only work that had succeeded was taken to show that.

**Fix.** A rejection shows it just as well, unless it is of the key: that write may have been meant for the fence's node. Counting it too let a fence
pass such a write in the model test (seed 13274 of the histories with names that mislead). Work that was posted before the fence's node first answered still [shows nothing](../../docs/libfabric.md#when-a-fence-goes-on).

**Test.** `Recovery.AWriteThatANodeBehindARelayRejectsStopsNoOtherNodesSignal` in tests/libfabric/recovery_test.cpp, which fails without the fix.
