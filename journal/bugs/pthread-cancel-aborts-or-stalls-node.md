# Cancelling a thread that sends aborted a C program, and stalled the node in C++

**Status:** fixed.

**Found by** independent testing of the C and C++ interfaces.

**How it showed.** A thread that issued operations in a loop was stopped with `pthread_cancel`. In C the process aborted. In C++ the thread
unwound, and other endpoints then had no outcome for up to 10 s.

**Cause.** Most system calls are cancellation points. An issuing call made one to wake an I/O thread, after it had cleared the flag that
tells others to do so, so the wakeup was lost. The C boundary, and every destructor, turns the unwinding into an abort.

**Fix.** `values::Uncancellable` holds cancellation off wherever an application's thread reads, writes, opens, closes, sleeps or joins. The C
interface makes no such call of its own; the libfabric provider holds it off in its `guard`. A request stays pending,
until the start of the next `CompletionQueue::wait` if the program has no such point of its own. So a loop that only sends and waits still ends.

**Cost.** Two atomic instructions beside each such system call. `LaneWatch::wait` and a `Registry`'s waits can no longer be cancelled.

**Test.** `Cancellation.*` in tests/node/cancellation_test.cpp, which fail without the fix.
