# After etcd lost its data, a node that knew that it had lost its name took it from the living holder

**Status:** fixed. It was caused by [an earlier fix](restore-gives-the-name-to-an-ousted-node.md), and never released.

**Found by** independent testing of names in etcd.

**How it showed.** A was paused, and B took its name. B was paused until its lease ran out. A woke and registered again, and B woke and was refused. When etcd was later emptied or restored, B took the name from A for good.

**Cause.** A never saw B, so it kept the time of its first claim, which was before B's. After the loss, B went by those times, though it had seen A come after it.

**Fix.** A node that has seen a later holder does not go by the times until it has the name again, or has found that holder dead.

**Cost.** If etcd fails the one request by which a successor looks for its own entry in the history, it takes a predecessor with a higher revision for a later holder, as it does when that history has been compacted. It no longer looks again.

**Test.** `SleepingPredecessor.KeepsANameThatItFoundVacantFromASuccessorThatKnowsOfIt` in tests/registry/names_test.cpp, which fails without the fix.
