# Work from the last exit handler was lost in silence, if the program had a daemon thread

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** An `atexit` handler that ran after the package's own handed off a block, and kept its endpoint in a global. With the lanes stalled for half a second,
nothing arrived and nothing was logged, three times in three.

**Cause.** After the package's handler, only an endpoint's finalizer saw to its work. A daemon thread's frame keeps its module's globals for good, so that never ran.

**Fix.** The package waits and closes its nodes once more when `atexit` lets go of its handlers, which is after the last has run.

**Test.** `test_a_process_delivers_though_only_its_last_exit_handler_imports_the_package`, and the two tests of a process that ends, with the ending `beside_a_daemon`,
in bindings/python/tests/unfinished_work_test.py. They fail without the fix.
