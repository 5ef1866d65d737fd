# SIGTERM crashes an LMCache server from which a peer is reading

**Status:** open.

**Found by** an independent model that tested other projects' connectors.

**How it showed.** SIGTERM to `lmcache server` (70319cd) under a peer's load. The pool must not be the lazy one, which is the default on GPUs and is freed only with NUMA mapping. SIGSEGV: 3 runs of 3, by both APIs. The reader got a miss, and no wrong bytes. The script makes the same calls; `real` runs the servers.

**Cause.** The fault is LMCache's. It frees its pool before it deregisters (multiprocess/server.py:181-184). Stile pins nothing, and its I/O thread reads the pool. Over RDMA, NIXL and Mooncake pin the pages, and would not crash. Mooncake's TCP leaves the reading to the kernel.

**Fix.** None has been tried yet. The finder's proposal: X15's: turn a fault in an I/O thread into a failed operation.
