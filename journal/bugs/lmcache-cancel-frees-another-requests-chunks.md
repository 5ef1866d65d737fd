# A cancelled LMCache request freed chunks that another was reading

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** With LMCache 0.4.7, a request was cancelled while decode copied another with the same prefix. 48 of that one's 60 chunks held a third prompt's cache.

**Cause.** LMCache removes a cancelled request's keys, whoever needs them, and a reader takes no reference. [The guard](lmcache-async-pd-serves-wrong-chunks.md) passed that on.

**Fix.** Each request that has brought a chunk has a claim on it, and so has its reader. A cancel or a rollback withdraws only its own request's claims and awaited slots.

**Test.** `test_a_cancel_spares_…` and `test_a_chunk_stays_until_…` in bindings/python/tests/lmcache_async_test.py, on a stand-in. The first case was run again with LMCache 0.4.7.
