# A daemon thread that was getting a stile.Error aborted the interpreter's normal exit

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** Threads that caught errors and tried again made 35 of 40 exits end in SIGABRT.

**Cause.** The exception was made by Python code, inside a C++ `catch`. A thread that gives up the GIL during an exit is ended
by unwinding its stack, and a second `catch` that meets this aborts.

**Fix.** The classes are looked up once, at import. Making an exception can still run the collector, and so a finalizer, so it
is done under `park_if_exiting`. That now stops the unwinding in a destructor and not in a `catch`.

**Test.** `test_the_interpreter_exits_cleanly_under_daemon_threads_that_are_getting_errors` in
bindings/python/tests/lifetime_test.py, which fails without the fix.
