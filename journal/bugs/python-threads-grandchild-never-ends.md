# A process that a thread forked, inside a child of multiprocessing, never ended once it had a node

**Status:** fixed.

**Found by** independent testing of the fixes to the Python package.

**How it showed.** As [any thread's child used to](python-threads-child-never-ends.md): it stayed for good, and logged no failure.

**Cause.** That fix left out children of `multiprocessing`, which end by themselves. But what such a child forks has the same `parent_process()`, and was taken for one.

**Fix.** A process is left out only if its main thread is inside the call with which `multiprocessing` runs a child.

**Test.** `test_a_threads_child_ends_though_its_parent_is_a_child_of_multiprocessing` in bindings/python/tests/unfinished_work_test.py fails without the fix.
