# Open MPI loses puts in silence when the ranks do not divide among the hosts

**Status:** fixed, by refusing such jobs.

**Found by** independent testing of the libfabric provider.

**How it shows.** Four ranks run on three hosts, with a window from `MPI_Win_allocate`. Puts from other hosts never reach rank 3, and the job exits with 0. With seven ranks it is rank 5.
There is no fault, and libfabric's own `sockets` gives the same wrong words. With `MPI_Win_create` the job aborts.

**Cause.** Open MPI 4.1.4's `osc rdma` spreads a table of where each rank lives over the hosts, in equal shares that are rounded up. It finds the host that has a rank's entry by
another formula, `rank * hosts / ranks`, and so may read some other rank's entry. That fits every layout that was tried. Later sources of Open MPI divide by the share.

**Fix.** The provider cannot notice the loss: it is given a valid key and address, of another rank's window. So it [refuses Open MPI 4 on three or more hosts](../refusing-unsafe-callers.md). On two, the formulas agree for any number of ranks.

The earlier advice, to make the ranks a multiple of the hosts, was false. An independent model lost three puts with six ranks on three hosts, by a communicator of four.

**Test.** `libfabric.OpenMpisLossyJobsAreRefused`. With the earlier provider, both its uneven jobs lose puts.
