# A write that a node behind a relay rejected cancelled a sound peer's libfabric fence

**Status:** fixed, since [an index stands for one process](../an-index-is-a-process.md). `Recovery.NorDoesAWrongKeyThere` shows it. The rest of this entry is from before that.

**Found by** independent testing of [the fence's invariant](fabric-add-passes-block-by-later-lane-after-restart.md), as a regression from it.

**How it showed.** One node was used by its name. Another, behind a relay, rejected a write that was out of bounds. The first node's next fence gave `FI_ECANCELED`, in 10 of 10.

**Cause.** A relay may follow a node to its successor, so the two processes must be shown to have run at once. Only work that had succeeded was taken to show that.

**Fix.** A rejection shows it just as well, unless it is of the key: that write may have been meant for the fence's node. Counting it too let a fence
pass such a write in the model test (seed 13274 of the histories with names that mislead). Work that was posted before the fence's node first answered still [shows nothing](../../docs/internals/libfabric-provider.md#when-a-fence-goes-on).

**What is left, and why.** A wrong key at a node behind a relay cancels other peers' fences until `fi_enable`. So does any other failure by a relay before its key has worked there, since [the relay may have been turned](fabric-turned-relay-skips-fence.md). Take two runs. In one the key is
simply wrong. In the other the relay has been turned to the fence's node, the key is of a region that this has just closed, and the write goes by a connection that the relay had made before. Both nodes know nothing of
that key, so no question tells the runs apart. In the second a write for the fence's node has failed, and the signal must not go. So no fix is possible that never gives a wrong answer.

**Test.** `Recovery.AWriteThatANodeBehindARelayRejectsStopsNoOtherNodesSignal` in tests/libfabric/recovery_test.cpp, which fails without the fix.
`Recovery.KnownIssueAWrongKeyAtANodeBehindARelayStopsAnotherNodesSignal` there is expected to fail.
