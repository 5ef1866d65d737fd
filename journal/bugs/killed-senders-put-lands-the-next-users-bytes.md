# A killed sender's put landed the next user's bytes

**Status:** fixed, once the reader has this version.

**Found by** an independent model that tested what the code assumes of Linux, libibverbs, CUDA, NIXL and Mooncake, on ea3e00eb.

**How it showed.** A supervisor killed and reaped a worker, and then filled that worker's shared slot anew. A receiver on the same host landed the new bytes, and its counter announced them, after 3 of 9 to 3 of 48 kills.

**Cause.** Payload and guard were read by one `process_vm_readv`. The kernel keeps the address space for the whole call, and a process that dies or calls `exec` clears no guard.

**Fix.** `PeerProcess::is_lending` reads the guard by a second call, which finds no address space or a new one. Gets, reading ahead and CUDA IPC's host paths all go through it.
CUDA IPC also looks at the guard after each copy from the lender's buffer, since the driver promises nothing of memory whose exporter has died.

The mover also kept a bare pid, and the peer chose the guard's value. Now a pidfd must show the process alive after both calls, and the value is a hash of the connection's secret.
So a process that gets the pid is not read, even a descendant that has inherited the guard.

The simulator's mover now goes on reading a dead lender's memory, lands the next user's bytes, and only then fails. The protocol needed no change for that. Only targets die there, so it covers gets, in 14 of 30,000 seeds of its *movers* weather.

| Not chosen | Why |
|---|---|
| The pidfd in place of the second call | It says nothing of `exec`, and turns readable only after the process's locks have been released |
| The guard by `/proc/PID/mem` | It reads while any call still has the address space, as another lane's may |
| A robust futex for a guard, which the kernel clears | It takes a thread that lives as long as the mover |

**Cost.** Four more system calls for each 256 KiB, and less when reading ahead. In GB/s, as medians of five runs in turn of `stile-bench pair --movers --depth 8`, on four cores of a busy machine:

| | Before | After |
|---|---|---|
| Fenced blocks of 2 MiB | 7.11 | 7.00 |
| The same, in pages of 32 KiB | 6.41 | 6.14 |
| Gets, in pages of 64 KiB | 9.46 | 9.21 |

A look at the guard for each 256 KiB of a read ahead too had cost the first 7%. One put of 32 KiB at a time took 45 to 47 µs either way.
It takes one descriptor for each peer process. A node of 0.4.0 has a random guard, so payload between it and this version keeps to the lanes. That also keeps a new sender from an old reader.

**What is left.** A peer of the same user knows its guard's value, and could plant it in a more privileged program that it then executes. That matters only to a receiver with `CAP_SYS_PTRACE`. It was not tried.

**Tests.** `InMidRead` in tests/movers/death_test.cpp holds the real call at its first write, by `userfaultfd`. Also `NorByAGuardThatItsPeerHasChosen` and `PeerProcess` in tests/movers, and `ACopyFromTheBufferOfALenderThatHasDiedMeanwhileFailsItsPull` in tests/cuda_ipc, on the stand-in.
