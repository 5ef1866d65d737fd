# In LMCache, the pages that a dead peer was writing stay taken

**Status:** open.

**Found by** the model that wrote the guards which cause it.

**How it showed.** By reading, and on a stand-in. A prefill or a P2P writer that dies in a write, or is cut off for longer than it repeats its last message (ten minutes for a prefill, a day for a P2P writer), never frees those pages. Their owner has less room until it restarts.

**Cause.** [The guard for PD](lmcache-async-pd-serves-wrong-chunks.md) and [that for reservations](lmcache-paused-writer-poisons-peer.md) keep pages until their writer says that it is done. A dead writer looks like a paused one, and all writers share one key.

**Fix.** None yet. A key for each writer could be revoked. Or a write could have a deadline that counts its sender's own pauses.

**Test.** `test_a_dead_senders_slot_is_freed_…` in bindings/python/tests/lmcache_async_test.py is expected to fail.
