# With LMCache's synchronous PD backend, a restarted decode loses slots to a living prefill

**Status:** open.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** With LMCache 0.4.7, decode restarted while idle, and the old prefill sent one more prompt. That took 40 of 64 slots for good, and a new prefill's prompt hung.

**Cause.** LMCache's socket reconnects, so the new decode allocates. The write, and the word of its failure, go to the dead agent.

**Fix.** None yet, and none was tried. The request must name its agent, [as in the asynchronous backend](lmcache-restarted-decode-loses-its-slots.md). But this backend drops unknown fields before any call that the guard wraps, and its socket must answer even a refused request. Restart the prefills with decode.

**Test.** `test_a_new_decode_keeps_no_slot_…` in bindings/python/tests/compat_test.py, on a stand-in, is expected to fail.
