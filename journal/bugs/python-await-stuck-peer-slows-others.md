# Tasks that awaited a stuck peer slowed every await on that node

**Status:** fixed.

**Found by** independent testing of the reworked Python package.

**How it showed.** An await on a sound peer took 0.08 ms alone, and 34 ms beside 30,000 tasks that waited for a stuck one.

**Cause.** Since [a node's endpoints share one descriptor](python-await-takes-all-descriptors.md), each wake-up asked every
waiting task whether it was ready.

**Fix.** Tasks stand in lines: one for each endpoint, in the order of issue, and one for each counter, by value. A wake-up asks
each line only up to the first task that is not ready.

**Cost.** A wake-up still takes about a microsecond for each *endpoint* or counter that is awaited.

**Test.** `test_tasks_that_wait_for_what_is_stuck_are_not_asked_whenever_another_is_woken` in
bindings/python/tests/waiting_test.py, which fails without the fix.
