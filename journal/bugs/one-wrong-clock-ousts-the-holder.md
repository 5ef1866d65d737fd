# One wrong clock ousted a living holder, in an etcd that had lost nothing

**Status:** fixed. It was caused by the first fix for [a compacted backup](compacted-backup-gives-name-to-ousted-node.md), and never released.

**Found by** independent testing of names in etcd.

**How it showed.** A node whose clock was five minutes ahead was paused. A successor took its name, and restarted once. The first went on and took the name back. It needed a compacted etcd, or one lost request.

**Cause.** If etcd did not give a node's old entry from its history, the clocks decided whether it had lost data.

**Fix.** The node's trace in etcd decides that.

**Test.** `SleepingPredecessor.GivesWayWhateverTheClocksSayIfEtcdHasOnlyBeenCompacted` in tests/registry/names_test.cpp, which fails without the fix.
