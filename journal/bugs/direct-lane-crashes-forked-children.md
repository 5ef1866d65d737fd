# With a direct lane, every forked child crashed

**Status:** fixed, on Soft-RoCE.

**Found by** an independent model that tested what the code assumes of Linux, libibverbs, CUDA, NIXL and Mooncake, on ea3e00eb.

**How it showed.** Every child died of `SIGSEGV` in the allocator, if libibverbs' fork protection was on. Stile turns it on for a kernel that does not copy pinned pages at a fork, and `RDMAV_FORK_SAFE` does on any.

**Cause.** That protection gives `MADV_DONTFORK` to each page that a registration touches. The flushes' sink was a byte on the heap, and a region shares its first and last page with the heap.

**Fix.** The sink has a page of its own. After each registration of the program's memory, `ibv_dofork_range` gives that memory back to children, with forks held off meanwhile. It does nothing while the protection is off, so a program's own `MADV_DONTFORK` stays.
On a kernel that does not copy pinned pages, that is safe only for shared mappings and GPUs. So private memory is not pinned there, and the node says why.

| Not chosen | Why |
|---|---|
| Pin only the pages that lie wholly in a region | A child that frees the region, and is given that memory again, would crash all the same |
| Refuse direct lanes under the protection | Many clusters set the variable for other libraries |

**Cost.** On those older kernels `expose()` fails for private memory, and such a region is served by the CPU. A fork waits for a registration that is under way.

**Tests.** `RdmaFork` in tests/rdma/fork_test.cpp. The older kernel is only imitated.
