# `with endpoint` ended normally for work that had failed, once the main thread had ended

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** A worker handed off to a dead peer inside `with endpoint`, and went on as if the block had been delivered. So
did one whose node another thread had closed.

**Cause.** The exit hook ran as soon as the main thread ended, and logged the failures of endpoints that were still in use.
Logging counted as having told a caller.

**Fix.** A failure that has been logged is still raised by `with endpoint`. And the hook now [runs after the
threads](python-child-thread-work-lost-at-exit.md).

**Test.** `test_the_end_of_an_endpoints_block_raises_after_the_main_thread_has_ended` and
`test_the_end_of_an_endpoints_block_raises_a_failure_that_was_only_logged` in bindings/python/tests/unfinished_work_test.py,
which fail without the fix.
