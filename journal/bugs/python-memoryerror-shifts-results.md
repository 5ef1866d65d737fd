# After one MemoryError, each operation of a Python endpoint got the next one's result

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** `put_pages` ran out of memory under `RLIMIT_AS`. Four later `fetch_add`s gave 9, 10, 11 and a hang, where the
target had handed out 8 to 11.

**Cause.** `Stream::issue` queued its record before the call, and took it back if the call returned an error but not if it
threw. Completions were matched by position. `Stream::collect` could also throw with completions in hand, and the `Operation`
was allocated after the issue.

**Fix.** The record is taken back however the call fails. Tags are numbered and checked. `collect` keeps what it has polled
until each is settled, and allocates before it changes anything. The `Operation` is made first.

**Test.** `test_every_operation_has_its_own_result_after_a_call_has_run_out_of_memory` in
bindings/python/tests/exhaustion_test.py, which fails without the fix.
