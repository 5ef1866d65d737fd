# Open MPI jobs of three launches were not refused, and lost puts on one machine

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** Three `mpirun`s on one machine, with 2, 1 and 1 ranks, joined by `MPI_Comm_connect` and made a window. Three puts never reached the last rank, and every job exited with 0.

**Cause.** [Open MPI's loss](fabric-mpi-uneven-hosts-lose-puts.md) depends on what it takes for hosts, and to it ranks of different launches never share one. [The guard](fabric-mpi-spawned-ranks-pass-the-refusal.md) counted IP addresses.

**Fix.** Once a job has joined another, the provider lists the ranks that Open MPI knows, and counts their launches. It counts one more if its own launch has two hosts, or if ranks have been spawned and there are two machines. Over two are refused. So is a library whose records of ranks it cannot read.

**Not chosen.** To refuse every second launch would stop two sound ones on one host.

**Cost.** It uses three more of version 4's exported symbols, and finds where a record has its rank's name by trying each place. Launches that have been disconnected still count, so a server that has windows with one client after another needs the override from the second on.

**Test.** `libfabric.OpenMpisLaunchesCountAsHosts`. Two launches of which one has two hosts have not been run: with `ompi-server`, the rig's remote daemons lost their `mpirun`.
