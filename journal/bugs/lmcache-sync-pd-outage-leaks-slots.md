# In LMCache's synchronous PD backend, an outage took a living prefill's slots for good

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With LMCache 0.4.7 and 64 slots, a write of 40 chunks failed in an outage of 13 s. Decode then had 24 free slots, and the next prompt of 40 chunks hung.

**Cause.** Only the guard for the asynchronous backend told decode of a write that had failed. LMCache itself never does.

**Fix.** Both guards now share the code that numbers writes and tells of their ends. Decode drops the failed sender's reference, and frees a chunk that nobody has brought or is about to. [A later fix](lmcache-sync-failure-frees-a-listed-chunk.md) covers one that another sender has brought.

**Test.** `test_lmcaches_decode_frees_a_chunk_once_all_its_writes_have_failed` and the next two in bindings/python/tests/compat_test.py, on a stand-in. The first case was run again with LMCache 0.4.7.
