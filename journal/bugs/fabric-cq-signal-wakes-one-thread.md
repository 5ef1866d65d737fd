# `fi_cq_signal` woke one thread, however often it was called

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** Four threads slept in `fi_cq_sread`. After four signals, three slept on.

**Cause.** Signals merged in one flag, which the first thread cleared.

**Fix.** A signal ends every wait that is under way. One that finds none is counted, and ends a later wait.

**Test.** `Queues.ASignalForEachThreadEndsEveryWait` in tests/libfabric/completion_test.cpp, which fails without the
fix.
