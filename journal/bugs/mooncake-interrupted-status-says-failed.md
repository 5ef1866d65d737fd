# After an interrupted get_batch_transfer_status, asking again gave -1 for batches that had succeeded

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Ctrl-C came while the call waited for its second id. The same call then gave -1.

**Cause.** Each id was forgotten as soon as it had been waited for.

**Fix.** The call waits for all before it forgets any, and [puts them back](mooncake-interrupt-after-status-forgets.md) if it is interrupted even then.

**Test.** `test_the_status_of_batches_may_be_asked_again_after_an_interrupt` in
bindings/python/tests/mooncake_interrupts_test.py, which fails without the fix.
