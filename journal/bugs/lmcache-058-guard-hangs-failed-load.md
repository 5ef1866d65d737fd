# With LMCache 0.5.8, the guard made a failed load hang

**Status:** fixed.

**Found by** an independent model that tested public reports.

**How it showed.** A load from a dead owner was still pending after 22 s, with a timeout of 3 s.

**Cause.** The guard takes LMCache's deadline away, and ends a task by the channel's `cancel`, which came in 0.5.9.

**Fix.** The servers of 0.5.8 are [refused](../refusing-unsafe-callers.md). A `cancel` could be added, but that version also does not tell its adapter when a lookup began or how long a lock lasts, so a load could still outlive its lock. With the override it is not patched, and gives its own miss after 3 s.

**Test.** bindings/python/tests/engine_versions_test.py, and `test_both_ends_are_guarded_when_a_tested_lmcache_is_imported`.
