# Cards and drivers, as their own documents have them

**Found by** an independent model that read the code against the documents and sources of CUDA, libibverbs and Linux, on ea3e00eb. None of these has met a real card or GPU, before or after. So each takes the safe choice, and its cost on hardware is not known.

| What the code assumed | What is reported | Now | Test |
|---|---|---|---|
| A GPU whose ordering is `OWNER` needs no flush | That covers its own kernels, and not another GPU or card. A relay could pass on old bytes | Every wave to a GPU is flushed. It costs a READ, and a second queue pair | `IsFlushedThoughItsDriverSays...` |
| Seven tries of a READ take a quarter of a second | Mellanox's firmware takes about half a second over each, so an answer could land after the lease | One retry. A packet that is lost twice costs the connection. None would have cost it at each loss | `GivesUpAReadWithinALeasesTerm...` |
| A card may write to any mapping that it can pin | Before about Linux 6.5 it can pin a disk's file, whose pages then stay clean | Such a mapping is pinned only to be read, and the CPU writes to it | `NeverAsksToWriteToAFileOnADisk` |
| A dma-buf's descriptor is needed for as long as its exposure | Others close it at once. A thousand tensors took all of a program's | It is exported for each pin, and closed. Its error is told | `TakesNoDescriptorForEachExposure` |
| CUDA IPC may free its buffers when a connection ends | A free waits for every stream, and has deadlocked collectives | They serve the next connection, and go with the node. The stand-in's `cuMemFree` now waits | `FreesNothingWhenAConnectionEnds...` |
| A context's flags may be set at any registration | That has deadlocked beside a launch | They are set as a node starts, if CUDA has. A plain copy to a buffer that is not registered then waits too, where a put had sent its old bytes | `SoHasOneIntoABufferThatIsNotRegistered` |

## What is left

- **An import is still closed when its connection ends,** and that call may wait as a free does. To keep it, its exporter could never free the buffer while that peer lives. That takes a leak for each node, or a pool that outlasts nodes and would be stale after `cudaDeviceReset`.
- **The stand-in's `cuMemHostUnregister` does not wait,** since the documents do not say so. When it was made to, a copier's end waited for the application's kernel, up to its timeout. That is only as a node ends.
- **A node that starts before CUDA** sets the flag at a registration, as before, and a buffer that is not registered gets none. Stile never initializes the driver, and by the first put the plain copy has been issued.
- **Exposed memory that is unmapped or discarded** leaves the card with the old pages. To learn of that takes on-demand paging, which few cards have, or hooks in the allocator. Neither was tried.
- **That a lost card has stopped** is still inferred from sysfs, which only hardware can confirm.
- **A fork copies all private memory that is exposed.** `MADV_DONTFORK` would spare that, and [crash the child](bugs/direct-lane-crashes-forked-children.md). The manual gives the ways round it.
- **A private mapping of a file is copied** when it is pinned, even to be read. Asking for the right to write only for writable regions would not change that, and a region that peers only read may be a get's destination.
