# Under Python, the process ended if memory ran out just as a thread started, or first threw

**Status:** fixed, but for a race of microseconds that has not been seen.

**Found by** a review of what happens when memory runs out.

**How it showed.** With `RLIMIT_AS` one to three pages above what a thread's stack takes, starting a node, or the first operation
on one, ended the process: `cannot allocate memory for thread-local data: ABORT`. So did the first error in one of the program's own threads, once `malloc` had nothing left.

**Cause.** In a library that is loaded late, a thread allocates its thread-local storage at first use. The C++ runtime's is used by
every exception, and so by `std::bad_alloc`. The C library cannot report that this has failed.

**Fix.** The Python module has the loader put its own storage and the runtime's beside each thread's stack, so that none is allocated
(bindings/python/core/static_storage.cpp). The loader cannot if another library has used the runtime's first. So the library also sets 3 MiB aside before it starts any thread, and
does without the thread if it cannot. The thread gives that back and claims its storage at once, and under `RLIMIT_AS` its creator waits for that (src/values/thread.hpp).
The module's own threads do the same. One of the program's claims its storage at its first call into the module, if `malloc` can spare 16 KiB, and otherwise gets `MemoryError` before any C++ exception is thrown.

**What is left.** Other threads could take that memory in the microseconds between, which has been seen only of a creator that did not wait. The storage of libcurl's TLS library is not covered.
No call lets one thread allocate another's.

**Test.** `test_the_process_lives_if_memory_ends_just_as_an_io_thread_starts` and
`test_a_threads_first_error_is_raised_though_there_is_no_memory_left` in bindings/python/tests/exhaustion_test.py, which fail without the fix.
