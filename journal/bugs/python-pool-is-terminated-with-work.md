# The end of `with Pool()` kills workers that still have work

**Status:** open.

**Found by** independent testing of the Python package.

**How it showed.** Tasks of `pool.map` handed off blocks and returned, while the lanes stalled for 0.8 s. The `with` ended, and all twelve were lost with nothing logged.
With no fault none of 40 was, and none with `pool.close()` and `pool.join()`.

**Cause.** `Pool.__exit__` is `terminate()`, which sends each worker SIGTERM. A fatal signal is promised to end work without a word, but here the program does not see that it sends one.

**Why it stays.** No fix was built. A worker cannot tell that signal from one that is meant to stop it at once. A handler in Python would leave a worker that is busy in C alive, and its parent
waiting in `join()`. A handler in C++ could not ask the endpoints, which the interpreter's lock guards. Either would take from the program a signal that is its own. docs/python.md now names the case.

**Test.** `test_the_end_of_a_pools_block_waits_for_its_workers_work` in bindings/python/tests/unfinished_work_test.py is expected to fail.
