# Open MPI loses puts in silence when the ranks do not divide among the hosts

**Status:** open.

**Found by** independent testing of the libfabric provider.

**How it shows.** Four ranks run on three hosts, with a window from `MPI_Win_allocate`. Puts from other hosts never reach rank 3, and the job exits with 0. With seven ranks it is rank 5.
There is no fault, and libfabric's own `sockets` gives the same wrong words. With `MPI_Win_create` the job aborts.

**Cause.** Open MPI 4.1.4's `osc rdma` spreads a table of where each rank lives over the hosts, in equal shares that are rounded up. It finds the host that has a rank's entry by
another formula, `rank * hosts / ranks`, and so may read some other rank's entry. That fits every layout that was tried. Later sources of Open MPI divide by the share.

**Fix.** None is possible in the provider. It is given a valid key and address, of another rank's window, and writes there as it must.
Make the number of ranks a multiple of the number of hosts: the two formulas then agree, however the ranks are placed.

**Test.** tests/known/mpi-uneven-hosts-lose-puts, which is expected to fail. Its control has six ranks.
