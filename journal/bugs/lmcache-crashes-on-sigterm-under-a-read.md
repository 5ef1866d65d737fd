# SIGTERM crashed an LMCache server from which a peer was reading

**Status:** fixed.

**Found by** an independent model that tested other projects' connectors.

**How it showed.** SIGTERM to `lmcache server` (70319cd) under a peer's load ended in SIGSEGV, by both APIs.

**Cause.** LMCache frees its pool before it deregisters. Stile pins nothing, and its I/O thread read the pool.

**Fix.** [The get is rejected](../surviving-page-faults.md). The script that makes LMCache's calls was run again, and
the real servers were not. If the process maps something else at those addresses before it deregisters, a peer reads
that.

**Test.** `LostMemory.AGetOrAnAtomicIsRejected` in tests/node.
