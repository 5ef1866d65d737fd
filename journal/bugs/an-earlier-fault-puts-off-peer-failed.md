# What an earlier fault had left behind put `peer_failed` off by most of a second

**Status:** fixed.

**Found by** [the saturated history](../a-saturated-node.md), in four of the first seven runs that we traced for [another bug](work-waits-for-dead-fabric-lanes.md).

**How it showed.** In the outage of 3 s, a few steps waited 2.5 to 2.9 s, where 2.3 are allowed.

**Causes.** Each tick recorded its deadline, which showed two.

1. [TCP's acknowledgements count behind a deep queue](x23-creeping-link-fails-living-peer.md). A connection that had been stuck since an earlier fault got one acknowledgement, seconds late. That took TCP's mean round trip over 400 ms, which passed for a queue.
2. A sibling's handshake ended just as the outage began, having waited for TCP to repeat its SYN. Its time stood for the round trip of a lane that this endpoint had never measured. So dials that never connected were waited for, for over twice that long.

**Fixes.** A queue is deep only if the round trip exceeds its own deviation. One late sample adds an eighth of itself to the mean and a quarter to the deviation, and it takes six in a row to turn that round.
A sibling's news goes by the least round trip that the kernel has measured, and speaks for a dial that has not connected only while it is fresh.

**Tests.** `ADeepQueue.IsNotShownByOneLateAcknowledgement` and `OnASaturatedThread.AnothersSlowHandshake...`, in tests/protocol.
