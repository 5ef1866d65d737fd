# The end of `with Pool()` kills workers that still have work

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** Tasks of `pool.map` handed off blocks and returned, while the lanes stalled for 0.8 s. The `with` ended, and all twelve were lost with nothing logged.
With no fault none of 40 was, and none with `pool.close()` and `pool.join()`.

**Cause.** `Pool.__exit__` is `terminate()`, which sends each worker SIGTERM. A fatal signal is promised to end work without a word, but here the program does not see that it sends one.

**Fix.** A worker waits for its work, and logs what failed, before it hands back a task's result. No signal is taken over. The worker's loop has no hook, so a child of `multiprocessing` that starts a node
wraps `ForkingPickler.dumps`, and waits when that loop is the caller. That rests on how the standard library is written, which the tests check.

A worker that is terminated in the midst of a task, or with work that its initializer or another thread has issued since its last result, still loses that work, as by any fatal signal.

**Test.** `test_the_end_of_a_pools_block_waits_for_its_workers_work` and `test_a_forked_or_spawned_pools_work_arrives_before_its_results` in bindings/python/tests/unfinished_work_test.py fail without the fix.
