# An LMCache load that outlasted its reservation landed on other chunks

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With a write TTL of 2 s and a load of 7 s, eviction freed the load's pages under it.

**Cause.** Only pages that were reserved for a peer's write had a lock that does not expire.

**Fix.** So have those of every load. The prefetch controller always ends them itself.

**Cost.** A load from any other store that never ends keeps its pages too.

**Test.** `test_lmcache_keeps_pages_until_the_peer_that_writes_them_is_done` in bindings/python/tests/compat_test.py, on stand-ins for LMCache's classes.
