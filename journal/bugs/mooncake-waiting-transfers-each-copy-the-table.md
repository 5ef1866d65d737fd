# Each waiting Mooncake transfer read its own copy of the peer's table

**Status:** fixed.

**Found by** an independent model that tested the NIXL and Mooncake connectors.

**How it showed.** A peer with 20,000 buffers paused for half a second under 2,000 short writes. The sender passed 1.5 GiB.

**Cause.** A copy was shared only once it was whole, and the thread for deferred calls steps all of them in turn.

**Fix.** One `TableReading` is under way for a process, and whichever waiter runs takes its next step. It serves a call that has heard its edition, or heard any before it began. Another call sees it to its end, and then shares the next.

**Not chosen.** A reading for each edition leaves the bug for a peer that keeps registering. To take any copy of a higher edition would trust a torn or false number for long.

**Cost.** A call to such a peer may wait for two readings.

**Test.** `MooncakeTable.IsReadForAllWaitingCallsAtOnce`, with a steady table and a changing one.
