# A finalizer's block was accepted and dropped

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** None of 20 blocks arrived, and nothing was logged.

**Cause.** The collector had finalized the outbox already, while it was idle.

**Fix.** `send` drops the work again, as an endpoint does.

**Test.** `test_a_finalizers_block_arrives`.
