# A region with `FI_REMOTE_WRITE` alone could be read by fetching atomics

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** `FI_ATOMIC_READ`, a fetching add and a compare-and-swap each returned a word of it.

**Cause.** Stile had one right for all atomics, which the provider gave with the right to write.

**Fix.** `Rights::blind_atomic` allows only the atomics that fetch nothing. The target enforces it, and the provider
gives it to such a region. Nothing changes on the wire.

**Cost.** An application that fetches must register with `FI_REMOTE_READ` too. Open MPI does.

**Test.** `MemoryRegions.OneThatIsOnlyForWritingCannotBeReadByFetching` in tests/libfabric/objects_test.cpp, which fails
without the fix. `Atomics.MessageCallsTakeSegmentsAtTheTargetToo` fetched through the write-only key, only to have a
second key. It now uses a second key with both rights, and checks all that it did.
