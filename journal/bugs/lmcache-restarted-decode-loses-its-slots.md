# A restarted LMCache decode lost its slots to a living prefill

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** With LMCache 0.4.7, two failed requests left the new decode 8 of its 128 slots, and it could serve nobody.

**Cause.** LMCache's socket reconnects, so the new decode allocated. [The guard](lmcache-async-pd-serves-wrong-chunks.md) kept those slots until it heard of the `WRITE`'s end, but that word went to the dead agent.

**Fix.** A request names the agent that its sender would write to, and any other decode refuses it. As with LMCache alone, prefill must be restarted to meet the new one.

**Test.** `test_a_new_decode_gives_no_slots_…` in bindings/python/tests/lmcache_async_test.py, on a stand-in. The first case was run again with LMCache 0.4.7.
