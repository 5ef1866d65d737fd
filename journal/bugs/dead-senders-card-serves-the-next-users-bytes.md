# A forked child kept a dead sender's card answering

**Status:** fixed, on Soft-RoCE. It has met no real card.

**Found by** an independent model that tested what the code assumes of Linux, libibverbs, CUDA, NIXL and Mooncake, on ea3e00eb.

**How it showed.** A worker with a direct lane had forked an idle helper. It was killed and reaped, and its slot filled anew. The receiver's READ brought all 65,536 new bytes, and the counter moved, at the first kill of each run.

**Cause.** The kernel destroys queue pairs and keys when the device's file is released. The child had its descriptor, and the driver's mappings of it. A dead receiver's posted READs would have gone on landing in the same way.

**Fix.** A child closes the descriptors, as it does sockets. Drivers do not say what they map, so the child also finds every mapping of `/dev/infiniband/uverbs*` in its own list, and puts blank pages there.
That includes other libraries' mappings, which a child cannot use either. To mark each with `MADV_DONTFORK` instead would mean reading that list after each queue pair is made.

**Cost.** Each child of a process that has opened a card reads its list of mappings once. A fork waits while a device is opened or closed.

**What is left.** By reading, the file still outlives its process for a moment: until a child that has just been forked first runs, and while another process is inside a read of its memory. Only a guard that the kernel clears, and a fenced READ of it after each wave, would close that. It is not built.

**Tests.** `EvenIfItsChildLivesOn` and `AndFromOneThatHasCalledExec` in tests/movers/conformance.hpp, for every mover. `AChildHasNothingThatKeepsItsParentsQueuePairs` in tests/rdma/fork_test.cpp.
