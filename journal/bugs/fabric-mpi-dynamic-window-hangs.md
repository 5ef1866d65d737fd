# Open MPI hangs in a put into a dynamic window on another host

**Status:** open.

**Found by** independent testing of the libfabric provider.

**How it shows.** Two ranks on two hosts attach memory to a window from `MPI_Win_create_dynamic`. The first `MPI_Put` of each never returns.
There is no fault, and libfabric's own `sockets` hangs in the same call.

**Cause.** Not traced. It is in Open MPI 4.1.4, since it needs nothing of Stile's.

**Fix.** None in the provider. Use `MPI_Win_create`.

**Test.** tests/known/mpi-dynamic-window-hangs, which is expected to fail. Its control has a plain window.
