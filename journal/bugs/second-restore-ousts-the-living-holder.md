# After a restore and another start of etcd, a node took its dead predecessor for a successor

**Status:** fixed.

**Found by** independent testing of the fixes to names in etcd.

**How it showed.** Etcd was restored from a backup that had a node's dead predecessor, and then restarted or restored again. The node had its name back
after 22 s, not 6, and left it free for 10 of them.

**Cause.** A rival whose lease still looked fresh some seconds after it was first seen [counted as living](restore-gives-name-to-node-ousted-in-empty-etcd.md).
But each start of etcd makes every lease fresh, and the first sight was never forgotten.

**Fix.** The watch on a rival begins again when etcd's term changes, when the entry cannot be read, and when the node has had its name back.

**Cost.** While etcd is unsteady, it takes longer to recognise a living successor whose revision is lower.

**Test.** `RestoredPredecessor.*` in tests/registry, which fail without the fix.
