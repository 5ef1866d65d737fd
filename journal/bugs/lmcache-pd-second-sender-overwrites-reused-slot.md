# The guard for LMCache's PD backend let a second sender write into another prompt's slot

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** Two prefills sent one prompt, one of them over a slow link. Decode retrieved it twice, as after a preemption, and gave the slots to another prompt. 11 of that one's 30 chunks were then the first prompt's. [An earlier fix](lmcache-pd-serves-failed-write-after-a-pause.md) had caused it.

**Cause.** That fix lets a slot have several writers. It relied on the reference that LMCache takes for each, but any retrieval drops one.

**Fix.** Decode counts each slot's writers, and keeps its chunk from the allocator until all have notified. LMCache's own pins would not do, since they time out. [A later fix](lmcache-sync-pd-outage-leaks-slots.md) frees the slot of a WRITE that fails.

**Test.** `test_lmcaches_decode_keeps_a_slot_until_each_of_its_senders_has_written` in bindings/python/tests/compat_test.py, on a stand-in. The first case was run again with LMCache 0.4.7.
