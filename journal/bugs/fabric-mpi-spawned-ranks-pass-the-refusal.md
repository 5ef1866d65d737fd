# An Open MPI job that grew onto a third host was not refused, and lost puts

**Status:** fixed.

**Found by** an independent model that tested the libfabric provider.

**How it showed.** Two ranks on one host spawned two on two others, and merged with them. Three puts never arrived, and the job exited with 0.

**Cause.** The hosts were those of one launch, and were counted only in `MPI_Init`.

**Fix.** Open MPI registers memory for each window. If it then has a communicator with another job, the provider refuses when the addresses that it has inserted, with its own, are of more than two hosts. That covers `MPI_Comm_connect` too.
A rank may not have inserted its own job's addresses, but it has all of the other's. No launch has over two hosts, so a window on three has a rank that sees them all.

**What failed.** The first fix asked Open MPI for its ranks' host names. It refused a sound job on two hosts: one host had two names, and ranks of the other job had none.

**Not chosen.** To refuse every spawned rank misses connected ones, and stops sound jobs on one host.

**Cost.** It reads one more of version 4's exported variables. In a job that has grown, a host counts twice if its ranks' lanes are on different addresses, and ranks that have been disconnected still count.

**Test.** `libfabric.OpenMpisLossyJobsAreRefused`, which spawns and connects, on three hosts and on two.
