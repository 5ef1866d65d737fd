# Open MPI 4.1.4 gives rare wrong answers with `MPI_THREAD_MULTIPLE`

**Status:** open.

**Found by** independent testing of the libfabric provider.

**How it shows.** About 0.2% of a test's rounds were wrong in silence, over libfabric's own `sockets` provider too. Seven of mpi4py's 126 tests also [crash](../../docs/internals/libfabric-provider.md#evidence) before the provider is called.

**Cause.** A race in Open MPI, since it does not depend on the provider.

**Fix.** It belongs in Open MPI.

**Test.** None for the race. `./dev mpi4py` shows the crashes.
