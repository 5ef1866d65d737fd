# After etcd was restored from a backup, a node was kept out of its name for a whole lease

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** The backup had the node's predecessor, whose lease was given its full time again. The name
led to a dead address until that ran out.

**Cause.** A renewal took any other holder for a living successor.

**Fix.** An entry whose revision is not above that of our own last one cannot be a successor's in the same
history. It is judged as at a first claim: by its ports, or by both witnesses. A later entry
[takes more](restore-after-empty-etcd-hides-live-node.md).

**Test.** `RestoredBackup.*` in tests/registry, which fail without the fix.
