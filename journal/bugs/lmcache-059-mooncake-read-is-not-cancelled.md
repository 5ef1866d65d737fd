# With LMCache 0.5.9 and Mooncake's API, a read that timed out was not cancelled

**Status:** fixed.

**Found by** running whole servers of each version before listing it as guarded.

**How it showed.** After a load outlasted its 30 s on slow links, the reader served 40 of 100 chunks of the next prompt from another's cache. NIXL's API held, as did 0.6.0.

**Cause.** The guard looked for a task's `pending_batches`. In 0.5.9 a task is a tuple with one batch, so the guard raised, and the pages were freed.

**Fix.** The guard knows both forms, by version.

**Test.** `test_lmcache_can_cancel_a_mooncake_transfer` in bindings/python/tests/compat_test.py, on a stand-in. The servers were run again, and no chunk was wrong.
