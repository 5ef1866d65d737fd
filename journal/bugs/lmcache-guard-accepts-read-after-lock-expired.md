# Stile's LMCache guard accepted a load that had outlasted the owner's lock

**Status:** fixed.

**Found by** an independent model that tested the fixes for engines.

**How it showed.** Over Mooncake's API and slow links, a load outlasted the owner's read lock. The owner reused the pages, and 68 of 100 chunks were wrong.

**Cause.** [The fix for timeouts](lmcache-timed-out-read-poisons-cache.md) could not cancel there, so it waited for the end, and passed on the late success. LMCache's timeout had been what kept a load within the lock.

**Fix.** A load that is seen to end after its deadline is a miss. The guard can now also cancel a Mooncake transfer, so a write does not run on beyond the peer's lock.

**Test.** `test_a_load_that_ends_after_lmcaches_timeout_is_a_miss` and `test_lmcache_can_cancel_a_mooncake_transfer` in bindings/python/tests/compat_test.py.
