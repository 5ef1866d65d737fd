# The interpreter's exit cancelled a Mooncake write that a thread had submitted

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A thread submitted a write after the main thread had ended. Ten of ten were cut short.

**Cause.** The engine's `weakref.finalize` also ran at exit, before the package's handler that waits, and closed the node.

**Fix.** The engine is waited for, reported on and closed by the same steps as every endpoint, [after the threads have
ended](python-child-thread-work-lost-at-exit.md). Repeats are waited for too.

**Test.** `test_an_exit_waits_for_what_a_thread_has_submitted` and `test_an_exit_reports_a_failure_whose_status_was_not_taken`
in bindings/python/tests/mooncake_test.py, which fail without the fix.
