# A Python call crashed the process if memory ran out as it made one of the module's objects

**Status:** fixed.

**Found by** the Python history, in its first run with failed allocations.

**How it showed.** One C++ allocation of a put, an atomic or a Mooncake transfer was made to fail. For about one in ten, the process
ended with `terminate called after throwing an instance of 'std::bad_alloc'`, or freed a pointer that was not its own.

**Cause.** pybind11 allocates as it lists a new object, makes its `shared_ptr`, or ties it to a parent. After a constructor it does not catch
the exception, and elsewhere it destroys an object that is half made.

**Fix.** None of those allocations is made any more. No object is listed, since nothing needs to find one again. Classes that
a `shared_ptr` holds come from functions that return one, and so does a link's `ever_registered`.

**Cost.** The module relies on two names in `pybind11::detail` (core/module.cpp).

**Test.** `test_whichever_allocation_of_a_call_fails_the_process_lives` in bindings/python/tests/exhaustion_test.py fails each allocation
of eight kinds of call in turn. All eight crash without the fix.
