# While a restored etcd refused writes, an ousted node used up its wait, and then took the name

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** Etcd was restored with too small a quota, which was mended after 15 s. Most names then went to agents that had been ousted, and knew it.

**Cause.** Such a node [lets ten chances go by](restore-gives-the-name-to-an-ousted-node.md). It counted one whenever it could read that the name was vacant, though its successor could not write.

**Fix.** A chance counts only if etcd grants a lease. If that fails, or the key cannot be read, the count begins again.

**Cost.** Two more requests for each renewal of that wait.

**Test.** `SleepingPredecessor.ThatHasWokenDoesNotUseUpItsWaitWhileEtcdIsFull` in tests/registry/names_test.cpp, which fails without the fix.
