# Under `OMP_PROC_BIND`, a node got one I/O thread, on the main thread's core

**Status:** fixed.

**Found by** an independent model that tested public reports.

**How it showed.** After `import torch` with `OMP_PROC_BIND=true`, a node allowed itself one thread, and refused a lane's `cores` that named another of the process's cores.

**Cause.** The OpenMP runtime binds the main thread as it loads. Stile took that thread's cores for the process's, and its threads inherited them.

**Fix.** If the creating thread's cores are one of OpenMP's places, Stile uses all the places, which the runtime took from the process before it bound anything. The cgroup's cores were not chosen, since they would override `taskset` and `numactl`. Nor were the parent process's, which a launcher narrows for each rank.

**Test.** bindings/python/tests/openmp_test.py.
