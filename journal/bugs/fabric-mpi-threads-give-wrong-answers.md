# Open MPI 4.1.4 gives rare wrong answers with `MPI_THREAD_MULTIPLE`

**Status:** fixed, by refusing such jobs.

**Found by** independent testing of the libfabric provider.

**How it shows.** About 0.2% of a test's rounds were wrong in silence, over libfabric's own `sockets` provider too. Seven of mpi4py's 126 tests also [crash](../../docs/internals/libfabric-provider.md#evidence) before the provider is called.

**Cause.** A race in Open MPI, since it does not depend on the provider.

**Fix.** It belongs in Open MPI. The provider [refuses Open MPI 4 at this level](../refusing-unsafe-callers.md).

**Attempts to refute it.** An independent model considered two, and ran neither. The provider already takes one call at a time, and cannot hold a lock across Open MPI's own steps. To stop offering `FI_THREAD_SAFE` would shut out correct programs.
But the race has not been located, so that it is Open MPI's rests on the `sockets` control alone.

**Test.** `libfabric.OpenMpisLossyJobsAreRefused` and `MpiThreads.*`, of the refusal. None for the race. `./dev mpi4py` shows the crashes.
