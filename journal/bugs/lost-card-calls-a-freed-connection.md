# After a card was reset, its thread could call a connection that had been freed

**Status:** fixed in part: libibverbs' memory for that card's queues is still lost.

**Found by** an independent model that read the RDMA code beside rdma-core's.

**How it showed.** By reading. It was then shown with a stand-in whose calls to destroy give `EIO`, as those of a card that has been taken away do. No real card was tried.

**Cause.** The code relied on `ibv_destroy_cq` to wait for an event that was being handled, and to discard the rest. It does neither when it fails. The queue then also keeps its channel from being destroyed, which leaked a descriptor.

**Fix.** A queue is parted from its listener before it is destroyed, under a mutex that is held while a listener runs. The descriptor of a channel that cannot be destroyed is closed. The library's own memory for such queues is still lost, unless the process runs with `RDMAV_ALLOW_DISASSOC_DESTROY=1`.

**Test.** `RdmaDriver.ThatFailsToDestroyAQueueCallsItsListenerNoMore` and `RdmaDriver.AChannelThatAQueueStillHoldsGivesUpItsDescriptor` in tests/rdma, which fail without the fix.
