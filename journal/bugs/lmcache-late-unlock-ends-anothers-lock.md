# An LMCache reader that outlived its lock ended another reader's

**Status:** fixed.

**Found by** an independent model that read the guards.

**How it showed.** From reading `TTLLock` and the adapter, and on a stand-in. A's lock expires, B takes a new one, and A's unlock brings the count to 0. The owner may then reuse the pages under B's READ, which B takes for a hit.

**Cause.** The owner only counts its readers, and the P2P adapter unlocks however late it is.

**Fix.** The guard sends no unlock for a lock that has expired by its own clock. If others have kept that lock alive, it then lasts one more TTL. An unlock that is held up on its way until the lock's end can still do this, since it names no lock.

**Test.** `test_a_lock_that_has_expired_is_not_ended_again` in bindings/python/tests/lmcache_locks_test.py.
