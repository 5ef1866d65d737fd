# What a forked child inherits

**Problem.** A child that called `exit()` ran the destructor of a static `Node`. That wrote to the eventfd that stops the I/O threads, which
the parent shares, and left the parent spinning on three cores. It also unlinked the parent's shared region.

**Objects.**

| Option | Why not, or why |
|---|---|
| Compare `getpid()` in each destructor | A system call in every checked call, and the members' destructors still run: threads, condition variables, descriptors |
| Take every lock before a fork, as malloc does | Thousands of locks, and the child would still lack the threads |
| **Every handle holds its object by a pointer that leaks in any other process** | Chosen. The Python module did this already, and now shares the count of forks |

A `SharedRegion` and a `Registry` have no threads, so they go on working. The first only loses its lock, and the second its pool of connections.

**Descriptors.** A child that merely lived on kept its parent's ports taken, and its region from being seen abandoned. `shutdown()` before
each `close()` would not cover a parent that is killed, so the child closes them in its fork handler, from a bitmap. The kernel copies descriptors and
memory at different moments, so a fork waits for whoever is between a system call and its mark. The port of a `MetricsServer` is the
HTTP library's, and is still inherited.

**A sleeper, and the end of its region.** `wait_until` checked for revocation and then read the doorbell, so it could miss the last ring: it slept
out its timeout. It also slept without a pin, so it touched the doorbell after `revoke()` had returned. Now it keeps one pin throughout, and reads the
doorbell first. The test needs no luck: the doorbell's page is protected, and the fault's handler holds the sleeper until the ring has passed.
