# An interrupt that came as get_batch_transfer_status returned still lost the status

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A signal handler raised at a random moment of a call on 64 finished batches. Nine times in ten, asking again
gave -1, though every byte had arrived. [A submission](mooncake-interrupted-submit-goes-on.md) had the same fault.

**Cause.** The `except` that [puts the ids back](mooncake-interrupted-status-says-failed.md) was not in the outermost frame. Freeing the
transfers took most of the call's time, and a signal that came meanwhile was raised in the wrapper around it.

**Fix.** These calls hand their last step, and how to undo it, to the wrapper, and none calls another. What is slow to free is
freed while waiting. A handler that raises in the caller's own frame, after the return, is the caller's affair.

**Test.** `test_wherever_taking_a_status_is_interrupted_it_may_be_asked_again` and
`test_wherever_submitting_is_interrupted_no_batch_is_left_without_its_id` in bindings/python/tests/mooncake_interrupts_test.py,
which fail without the fix.
