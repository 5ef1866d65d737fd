# A block that was sent after its inbox had opened got `not_found`

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** With answers 500 ms late, a block sent 100 ms after the inbox opened failed with an older one.

**Cause.** The answer to one question was a verdict on all blocks, also those added after it had left.

**Fix.** It fails only the older blocks. For the rest the outbox asks again.

**Test.** `FailsOnlyTheBlocksThatAreOlderThanItsQuestion` in tests/inbox/recovery_test.cpp.
