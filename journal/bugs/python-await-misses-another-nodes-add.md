# `await region.until()` slept for ever if the add came through another node

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** One buffer was registered with two nodes of a process. A task that waited on one region never woke for an add that came through the other, though `wait_until()` did.

**Cause.** An atomic rings only the doorbells of [its own node's regions](overlapping-region-waiter-never-wakes.md). A thread looks every 50 ms anyway, for the sake of signal handlers. A task looked only when its bell rang.

**Fix.** Tasks that wait for counters are also looked at every 50 ms, with one timer for each event loop and bell.

**Test.** `test_a_task_sees_an_add_that_comes_through_another_node_on_the_same_memory` in bindings/python/tests/waiting_test.py, which fails without the fix.
