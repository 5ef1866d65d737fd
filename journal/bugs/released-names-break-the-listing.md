# Names that had been released made `list` fail

**Status:** fixed. It came with [the note of a name's latest claim](restore-gives-the-name-to-an-ousted-node.md).

**Found by** independent testing of names in etcd.

**How it showed.** After 35,000 jobs had each claimed and released a long name, `list` and `stile show --etcd` gave `system`, with one name registered.

**Cause.** Each name leaves a note for a day. The listing fetched every key in one answer, which may have 16 MiB.

**Fix.** It asks for 4,000 keys at a time, all at the revision of the first page.

**Cost.** More requests beyond some 700 names. Such a listing gives `system` if etcd compacts that revision while it is under way.

**Test.** `Names.AListIsWholeThoughItsNotesAreTooManyForOneAnswer` in tests/registry/names_test.cpp, which fails without the fix.
