# A node that had only just seen its successor in an emptied etcd took the name after a restore

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** A holder was paused, etcd ran empty, and a successor claimed the name. The first went on, and was refused. Two seconds later etcd was restored, and the first had the name for good.

**Cause.** A holder with a lower revision counted as a successor only [once it had been seen to renew](restore-gives-name-to-node-ousted-in-empty-etcd.md). But its time had been noted, so the first node's next entry passed for the later claim.

**Fix.** A holder whose claim has a later time is treated like one with a higher revision: the node gives way to it, unless it is found dead.

**Test.** `RestoredBackup.ANodeThatHasOnlyGlimpsedItsSuccessorInAnEmptiedEtcdLeavesItTheName` in tests/registry/names_test.cpp, which fails without the fix.
