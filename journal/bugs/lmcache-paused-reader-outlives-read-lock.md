# An LMCache reader that was paused after its lookup served another prompt's cache

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With whole LMCache servers, a reader got the owner's addresses, and was then paused for longer than the read lock. The owner reused the pages. All 100 chunks were wrong, by NIXL's API and by Mooncake's.

**Cause.** [An earlier fix](lmcache-guard-accepts-read-after-lock-expired.md) judged a load by its own deadline, which begins with the load. The owner's lock begins at the lookup.

**Fix.** The guard notes for each address when its lookup began. A load's deadline is no later than 99% of the lock's TTL after that. Like LMCache, it takes its own TTL for the owner's.

**Test.** bindings/python/tests/lmcache_locks_test.py, on a stand-in. The first case was run again with whole servers.
