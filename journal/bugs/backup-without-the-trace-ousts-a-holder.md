# After a restore that had lost only its trace, a node ousted a living holder

**Status:** fixed. It came with [the trace](compacted-backup-gives-name-to-ousted-node.md).

**Found by** a reading of the registry, and then shown on two agents.

**How it showed.** Etcd was restored from a backup that had a node's entry, but not its trace. The node went on. Then it was paused until its name expired, a predecessor woke and took that, and etcd was compacted.
When the node went on, it took the name from the living holder, where it should have left it.

**Cause.** The trace was replaced hourly, so any older backup lacked it. The node did not look for up to an hour, and took its absence for a loss of data since it had last seen its entry.

**Fix.** The trace is renewed, not replaced, so a backup that has the entry has it too. One may still be taken between the two. So after any failed request, the next renewal that finds the entry renews the trace as well, and one that has gone is granted anew.

**Cost.** Two more requests after each outage.

**Test.** `Names.ATraceIsRenewedAndNotReplacedSoThatEveryBackupHasIt` and `SleepingPredecessor.KeepsANameThatItFoundVacantAfterARestoreThatLostTheSuccessorsTrace` in tests/registry/names_test.cpp, which fail without the fix.
