# Open MPI aborts on an accumulate by `MPI_MIN` or `MPI_BXOR`

**Status:** open. The defect is Open MPI 4.1.4's.

**Found by** mpi4py's own tests. An independent model that tested the clients and connectors found that the manual did not say so.

**How it shows.** One `MPI_Fetch_and_op` of a `long` by `MPI_MIN` ends the job with "Unknown or unsupported atomic op".

**Cause.** `osc rdma` hands the operation to Open MPI's `ofi` component, which cannot translate it. The provider is never asked.

**Fix.** None is possible in the provider, which [cannot change Open MPI's settings](fabric-mpi-2int-accumulate-aborts.md). With `--mca osc_rdma_network_max_amo 0`, a random load of five such operations passed.

**Test.** tests/known/mpi-minimum-aborts.
