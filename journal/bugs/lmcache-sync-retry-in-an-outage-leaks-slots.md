# An LMCache prompt that was retried in an outage kept its slots for good

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** With LMCache 0.4.7's synchronous PD backend, a prefill was cut off in a write. Another sent the same prompt, and decode retrieved it before it heard of the failure. 40 of 64 slots stayed taken, and the next prompt hung.

**Cause.** [An earlier fix](lmcache-sync-pd-outage-leaks-slots.md) left a chunk's last reference alone, since it could not tell it from a reader's.

**Fix.** Decode [counts requests and readers](lmcache-sync-failure-frees-a-listed-chunk.md).

**Test.** `test_a_failed_write_frees_a_chunk_only_after_its_readers` in bindings/python/tests/compat_test.py, on a stand-in. The first case was run again with LMCache 0.4.7.
