# With a backup that had been compacted, a paused predecessor kept the name after a restore

**Status:** fixed in part: not if the backup lacks the predecessor's lease.

**Found by** independent testing of names in etcd.

**How it showed.** A holder was paused, etcd ran empty, and a successor claimed the name. A compacted backup was restored, and the first went on. The successor was refused for good.

**Cause.** The successor [looks for its own entry in etcd's history](restore-gives-the-name-to-an-ousted-node.md), and took no answer to mean that it was there.

**Fix.** Each entry's note also has the time at which it got its lease. An entry that came after ours has a later lease, so if etcd does not say, that time decides, with that of the claim before it.

**What is left.** If the predecessor needs a new lease and writes first, it looks like one that found the name vacant after the successor, and that one must be left alone.

**Cost.** The clocks now also count if etcd has lost nothing, but has been compacted. A node that comes back after two other claims of its name ousts the holder if both of those clocks put their claims before its own. One is enough if it is over a day behind.

**Test.** `SleepingPredecessor.GivesWayThoughTheBackupHasBeenCompacted` in tests/registry/names_test.cpp, which fails without the fix.
