# A thread's child had its nodes closed while a thread was using them

**Status:** fixed. It was caused by [the end of such a child](python-threads-child-never-ends.md), and was never released.

**Found by** independent testing of the fixes to the Python package.

**How it showed.** A thread forked. The child started a node, handed an endpoint to a thread from `_thread`, and returned. That thread's put raised `Closed`.

**Cause.** Only the threads of `threading` were waited for.

**Fix.** So is every thread that is running Python code, but for the package's own. A thread of a C library that is outside Python at the time cannot be seen.

**Cost.** Such a child ends a tenth of a second later.

**Test.** `test_a_threads_child_keeps_its_node_for_a_thread_that_threading_did_not_start` in bindings/python/tests/unfinished_work_test.py fails without the fix.
