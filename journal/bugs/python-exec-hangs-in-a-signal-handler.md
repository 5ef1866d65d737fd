# An exec in a Python signal handler hung for good

**Status:** fixed. It was never released.

**Found by** independent testing of the fixes to the Python package.

**How it showed.** A program that logs restarted itself with `os.execv` in a signal handler, while work of dropped endpoints was failing. It hung.
And an exec in a finalizer that ran late in the interpreter's exit raised `TypeError`.

**Cause.** An exec waits for the thread that logs such failures. That was waiting for the lock of `logging`, which the interrupted thread held.
The finalizer ran after the package's names had been cleared.

**Fix.** An exec waits a second for that thread, and then logs the failure itself. Once the interpreter is finalizing, it waits for nothing.

**Cost.** If such an exec fails, the line is logged twice.

**Test.** `test_a_signal_handler_may_exec_though_it_has_interrupted_logging` and the next in bindings/python/tests/unfinished_work_test.py, which fail without the fix.
