# An LMCache writer that had been paused overwrote its peer's cache

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With LMCache 70319cd, a writer was stopped in a `WRITE` for longer than its peer's write TTL. It sent 9 MB more when it went on, and the peer served 10 wrong chunks.

**Cause.** The peer reuses a reservation's pages after the TTL. The guard cancels a late transfer only when LMCache next polls, and Stile's threads go on before that.

**Fix.** `stile.compat` keeps a peer's reservation from expiring. The writer ends it, once its transfer has ended.

**Cost.** [A dead writer's pages stay taken](lmcache-dead-writers-pages-stay-taken.md).

**Test.** `test_lmcache_keeps_pages_until_the_peer_…` in bindings/python/tests/compat_test.py, on a stand-in. The first case was run again with whole servers.
