# libfabric: a sound peer's name got -FI_EAGAIN because another peer was dead

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** While the vector's only index was being asked again, a newly inserted name was refused for two seconds.

**Cause.** Any process might answer for that index, so every other index waited.

**Fix.** A name that shares no socket with it takes work with no fence. The old index then shuns that process: if it is the one that answers, the held work fails with `FI_ECONNRESET`.

**Test.** `Recovery.AnUnrelatedNameIsAccepted…` in tests/libfabric/recovery_test.cpp.
