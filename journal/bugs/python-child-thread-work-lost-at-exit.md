# A multiprocessing child silently lost work that one of its threads had issued

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** A child left an ordinary thread to hand off a block. Ten of ten never arrived, with exit status 0 and nothing
logged.

**Cause.** Such a child runs no `atexit` handler, so the package waited in a hook of `threading`. That hook runs before the
threads are joined.

**Fix.** stile/_exit.py wraps `threading._shutdown`, the last thing that both such a child and the interpreter call, and waits
after it. If the package is first imported by a thread that is already being joined, a thread of its own outlasts the others and
then waits. Both rest on private names of `threading`, as the old hook did.

**Test.** `test_a_process_that_ends_delivers_first` and `test_a_child_delivers_though_only_its_last_thread_imports_the_package`
in bindings/python/tests/unfinished_work_test.py, which fail without the fix. (The first, with its two new endings.)
