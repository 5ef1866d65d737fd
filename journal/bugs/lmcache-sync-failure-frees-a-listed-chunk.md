# Word of a failed LMCache write could free a chunk that stayed listed

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** With LMCache 0.4.7's synchronous PD backend, two prefills sent one chunk, and one write failed. Decode heard of that while its reader was held between `remove()` and `ref_count_down()`. It then served another prompt's cache under that key. [An earlier fix](lmcache-sync-pd-outage-leaks-slots.md) had caused it.

**Cause.** That fix inferred the waiting requests from the reference count, which a reader lowers outside the lock.

**Fix.** Decode counts a chunk's requests and readers under the lock. A failure ends one request that no reader has taken up, and unlists the chunk if it was the last.

**Test.** `test_a_failed_write_frees_a_chunk_only_after_its_readers` in bindings/python/tests/compat_test.py, on a stand-in. The first case was run again with LMCache 0.4.7.
