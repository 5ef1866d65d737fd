# Open MPI loses puts in silence when the ranks do not divide among the hosts

**Status:** open.

**Found by** independent testing of the libfabric provider.

**How it shows.** Four ranks run on three hosts, with a window from `MPI_Win_allocate`. Puts from other hosts never reach rank 3, and the job exits with 0. With seven ranks it is rank 5.
There is no fault, and libfabric's own `sockets` gives the same wrong words. With `MPI_Win_create` the job aborts.

**Cause.** Open MPI 4.1.4's `osc rdma` spreads a table of where each rank lives over the hosts, in equal shares that are rounded up. It finds the host that has a rank's entry by
another formula, `rank * hosts / ranks`, and so may read some other rank's entry. That fits every layout that was tried. Later sources of Open MPI divide by the share.

**Fix.** None is possible in the provider. It is given a valid key and address, of another rank's window, and writes there as it must.
Make the number of ranks a multiple of the number of hosts: the two formulas then agree, however the ranks are placed.

**Attempts to refute it.** An independent model looked for something that the provider could notice. The read of the wrong entry, and the put that follows, are what a correct job sends to reach that other rank.
To refuse uneven layouts by Open MPI's environment would also refuse correct versions and jobs that use no window. To mend the entry would take knowledge of Open MPI's private table.

**Test.** tests/known/mpi-uneven-hosts-lose-puts, which is expected to fail. Its control has six ranks.
