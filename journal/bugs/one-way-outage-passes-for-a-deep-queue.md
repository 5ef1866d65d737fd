# An outage one way passed for a deep queue, and `peer_failed` came late or never

**Status:** fixed.

**Found by** `history.EveryPromiseHoldsOnASaturatedNode`, which failed by chance. [The measurements](../the-last-quarter-second.md) found this among its causes.

**How it showed.** A node's own packets were all dropped for 3 s, and its peers' still came. One endpoint of 150 outlasted the outage, while its siblings failed on time. It had made its connections during an earlier outage.

**Cause.** [Behind a deep queue](x23-creeping-link-fails-living-peer.md), TCP's last acknowledgement is a sign. A handshake that an outage had held up left the kernel with a round trip of over 400 ms, so the queue seemed deep.
And the kernel's time of the last acknowledgement is renewed by every packet of the peer's, even a retransmission that acknowledges nothing new. Those came 0.75 and 1.6 s into the outage. A guard wanted two timeouts of our own, which so long a round trip had put off.

The trace showed those signs, with no read and no datagram to account for them. The rest is by elimination and reading: the kernel's figures were not recorded.

**Fix.** A connection gives a sign only if the kernel's count of delivered packets has grown. That is read between 100 and 300 ms into a silence, and again from 1.25 s on.

**Cost.** A few more `getsockopt` calls as a peer falls silent. Behind a deep queue, what is delivered only in a silence's first 300 ms is no sign.

**What is left.** With such a stale round trip, the kernel of a stopped process can still put a verdict off for as long as it takes new bytes. That was read, and not reproduced.

**Test.** `ADeepQueue.IsNotCrossedByWhatThePeerRetransmitsInAnOutageOneWay`.
