# The end of a pool's task cancelled held blocks, and closed the outbox

**Status:** fixed.

**Found by** an independent model that tested the Python package and the connectors.

**How it showed.** A receiver was busy for 35 s. The task returned with six of its eight blocks cancelled, and the worker's next task got `Closed`.

**Cause.** The fix for exits that hang treated a task's end as an exit.

**Fix.** A task's end waits for held work, as `flush()` does.

**Test.** `test_the_end_of_a_pools_task_cancels_nothing_that_is_held` in bindings/python/tests/confirmed_work_test.py.
