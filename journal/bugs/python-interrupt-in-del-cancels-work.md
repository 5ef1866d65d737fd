# An interrupt that came as a Python endpoint was dropped cancelled its work, and nothing was logged

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** A function put, fenced, added and returned, and a signal handler raised just then. A quarter of such handoffs never
arrived. After one unlucky interrupt, no dropped endpoint was ever freed again.

**Cause.** Work outlived its endpoint only by what `Endpoint.__del__` did, and a pending signal is raised at the first step of any Python
function. One that came a little later left the lock of the tending thread held, with no thread.

**Fix.** `__del__` is now a function in C, which calls the Python one again if that raises, up to 16 times. That covers `MemoryError` too. The
tending thread takes its lock itself, and an interrupted report is logged again. A Mooncake engine ends in the same way.

**Cost.** An interrupt can make a failure be logged twice.

**Test.** `test_wherever_dropping_an_endpoint_is_interrupted_its_work_goes_on_and_it_is_freed` and `..._its_failure_is_logged` in
bindings/python/tests/unfinished_work_test.py, which fail without the fix.
