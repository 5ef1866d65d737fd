# An exit cancelled a block that waited behind 30 s of the process's own moving work

**Status:** fixed.

**Found by** an independent model that tried to break the fix of exits.

**How it showed.** Behind 38 s of puts on a slow link, two blocks of three were cancelled, and logged. With 0.3.0 all arrived.

**Cause.** Only work that had been held had a mark of progress, so the work that moved best did not count.

**Fix.** Work that is outstanding and not held, at two looks in a row, counts as progress.

**Test.** `test_work_that_is_never_held_counts_as_its_peers_progress` in bindings/python/tests/confirmed_work_test.py, on a stand-in for the work.
