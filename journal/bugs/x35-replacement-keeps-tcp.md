# After an outage, a lane near `max_queue_pairs` stayed on TCP for good

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** 20 s after its rail came back the lane still used TCP, though its one queue pair was free.

**Cause.** The old connection held the queue pair until its replacement had said hello, by which time that had been declined. Nothing tried again. The same went for locked memory that came free.

**Fix.** The end that was short ends such a connection when it next has work and there is room, and the origin dials again at once. That needs nothing new on the wire. It is done in rounds a second apart, of 1, 2, 4 and up to 64 connections, and any new shortage starts them over. After a want of memory, a queue pair is first made on trial. Each costs the lane a handshake, and its work in flight is sent again.

**Test.** `RdmaLanes.AnEndThatHasNoQueuePairToSpareUsesTcpAndSaysWhy` again waits for RDMA on every rail, as it did before it was written round this bug, and now also after the others have closed. It and `RdmaLanes.AConnectionThatFoundNoMemoryGetsRdmaOnceThereIsSome` fail without the fix.
