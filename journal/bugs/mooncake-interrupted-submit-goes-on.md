# A Mooncake write whose submission was interrupted on the way out went on, and overwrote a later one

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A signal handler raised just as `transfer_submit_write` was returning. The caller had no id, and wrote one of the
same pages again, which gave 0. The first write then landed on it.

**Cause.** The `try` that cancels was in an inner function. The id passed through three more frames, in each of which a handler could raise.

**Fix.** [As for a status](mooncake-interrupt-after-status-forgets.md): the outermost frame submits, and cancels if it is interrupted.

**Test.** `test_wherever_submitting_is_interrupted_no_batch_is_left_without_its_id` in
bindings/python/tests/mooncake_interrupts_test.py, which fails without the fix.
