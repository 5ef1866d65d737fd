# After one RDMA cable was pulled, a dead peer was reported after 30 s

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** A queue pair was in error, and its lane stayed connected. A handoff to a peer that was then killed failed after 30 s, not 2. With no fallback, a short outage stalled a living peer for as long.

**Cause.** Soft-RoCE raises no event for a failed send unless it is asked for every completion. The endpoint's timer came upon the error while counting unread bytes. That counted a failure as one byte and woke nobody, so at every tick the peer seemed to have answered.

**Fix.** A failure is no byte. Whoever comes upon one wakes the connection, and a link fails as soon as its carrier has failed and nothing is left to read, whether or not its user is reading.

**Test.** `RdmaCard.ASendThatFailsWakesItsUserAndIsNoUnreadByte` in tests/rdma, which fails without the fix. The `RdmaStream` tests had asserted the byte. They now ask the stream whether it has failed, and that its reader is called for.
