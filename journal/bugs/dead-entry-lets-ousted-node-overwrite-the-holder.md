# After a restore, a node that knew of its loss wrote over its living successor

**Status:** fixed. It was a regression from 0.2.0.

**Found by** independent testing of names in etcd.

**How it showed.** A node had just heard that it was replaced. Etcd was restored from a backup with a third, dead node's entry, which looked later than its own. The successor replaced that entry while the first node was examining it, and then lost the name for good.

**Cause.** A node forgets that it was ousted if the holder turns out to be dead. It did so though another holder had ousted it. It then made its time later than the successor's, which so passed for a predecessor.

**Fix.** It forgets only if the dead holder is the only later one that it has seen.

**Cost.** A node that has seen two later holders, both dead, waits half a lease before it takes its name again.

**Test.** `SleepingPredecessor.ThatHasWokenDoesNotForgetItsSuccessorOverADeadHoldersEntry` in tests/registry/names_test.cpp, which fails without the fix.
