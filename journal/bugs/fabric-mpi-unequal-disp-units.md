# An Open MPI rank's access to its own window goes to the wrong place

**Status:** open. The defect is Open MPI 4.1.4's.

**Found by** an independent model that tested the clients and connectors.

**How it shows.** On two hosts, the ranks of a window give different `disp_unit`s. One that is alone on its host puts to itself at displacement 4, and gets `MPI_SUCCESS`. The word lands at 0. Sometimes it gets `MPI_ERR_RMA_RANGE` instead, as it does over `sockets`.

**Cause.** `osc rdma` leaves such a rank's own unit unset, by a reading of a public copy of its source.

**Fix.** None is possible in a provider. The access is a copy inside Open MPI, and the provider is told neither of it nor of the other ranks' units.

| Refusal | Why not |
|---|---|
| Of a job in which a rank is alone on its host | A communicator can leave any rank alone, so it is not enough. And it stops the commonest sound job, of one rank on each host |
| Of every job on two hosts | It is enough, but stops every such program that 0.4.0 documents |
| By reading the window's state inside `osc rdma` | That is private to a component, and the window has it only after its memory has been registered |

**Test.** tests/known/mpi-unequal-disp-units.
