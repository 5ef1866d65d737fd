# Once the main thread had left, read-only memory could be registered for writing

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** In a program whose `main` ended with `pthread_exit`, a read-only page was registered with all rights, and a peer's add ended the process.

**Cause.** `/proc/self/maps` is the main thread's list, and is empty if that has left when it is opened. The check then looked only for holes.

**Fix.** If that file gives no answer, the calling thread's own is asked.

**Test.** `MemoryMaps.ProtectionIsFoundAfterTheMainThreadHasLeft` in tests/values/memory_map_test.cpp, which fails without the fix.
