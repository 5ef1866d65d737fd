# After a restore, a replaced node kept the name if it changed its lease as its successor looked

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** Etcd ran empty, a node was paused and replaced, and a backup was restored. The first node went on just then. The living successor was refused for good: in about one name of 200, or always with one request delayed.

**Cause.** The successor read the entry, and then the note of its claim. In between, the first node wrote under a new lease and revoked the backup's, and the note went with that. A holder with no note is of an earlier release, so the revisions decided.

**Fix.** The note is read together with the entry. If that has another lease by then, the node looks again. The note of relayed lanes is read apart too, but all that can follow is a write that fails because the entry has changed.

**Test.** `RestoredBackup.APredecessorGivesWayThoughItChangesItsLeaseWhileTheSuccessorIsLooking` in tests/registry/names_test.cpp, which fails without the fix.
