# A node that had lost its name in an emptied etcd took it back from its successor after a restore

**Status:** fixed. A restore before the successor has been seen to renew took [another fix](glimpse-of-successor-wins-the-name.md).

**Found by** independent testing of the fixes to names in etcd.

**How it showed.** A holder was paused, etcd started empty, and a successor claimed the name. The first went on, and was refused. When
etcd was restored from a backup that had its entry, it took the name for good.

**Cause.** Only an entry with a higher revision counted as [a successor's](restore-gives-the-name-to-an-ousted-node.md). In an emptied etcd it is lower.

**Fix.** A holder whose lease has been seen to be renewed is a successor, whatever its revision. That takes four or five seconds by default.
After the restore the successor sees a later entry in its turn, but never its renewal. Such a node waits half as long as one that has, and so comes first.

**Test.** `RestoredBackup.ANodeThatHadLostItsNameInAnEmptiedEtcdLeavesItToItsSuccessorToo` in tests/registry, which fails without the fix.
