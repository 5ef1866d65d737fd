# LMCache committed a write that had outlasted the lock on its source

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With a read TTL of 3 s and a slow link, a writer evicted and refilled pages that were still being sent. The peer served those bytes.

**Cause.** The guard held a load to the end of its lock, but not a write.

**Fix.** A write that is first seen to be done after that end has failed, and one that is still running then is cancelled. The time is taken before the lock and after the poll, so a pause anywhere counts.

**Test.** `test_lmcache_commits_no_write_that_outlasts_its_sources_lock` in bindings/python/tests/compat_test.py, on stand-ins for LMCache's classes.
