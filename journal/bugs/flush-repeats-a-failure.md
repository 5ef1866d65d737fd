# Python's `flush()` raised a failure again, if a later block had failed too

**Status:** fixed.

**Found by** an independent model that read the outbox's binding.

**How it showed.** A block failed under a flush, and so did one that was sent after it began. The next flush raised the
first one's error, even once the second had been waited for.

**Cause.** A flush cleared either all failures or, if one was a later block's, none.

**Fix.** It clears those of its own blocks.

**Test.** `test_a_later_blocks_failure_does_not_make_a_flush_repeat_an_earlier_one` in flush_test.py.
