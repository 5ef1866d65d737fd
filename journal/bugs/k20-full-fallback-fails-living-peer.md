# When the fabric failed under load, senders got `peer_failed` in hundreds though the fallback worked

**Status:** fixed.

**Found by** independent testing of the core on congested links.

**How it showed.** 400 endpoints sent blocks to a node whose fabric went dark, and left a fallback of 100 Mbit/s. There were about 270 failures in 12 s, while single adds on new endpoints all got through.

**Cause.** A new connection proves itself by answering a probe. That left in one write with the reissued puts, and so in a full-sized packet. A queue that is full by bytes drops those, and lets small ones in.

**Fix.** The first probe on a connection has a write, and so a packet, to itself. The work follows at once, without waiting for the answer. Holding the work back until then would cost every failover a round trip.
Merely leaving it for the next write was tried first: a mute sibling took it in between.

**Cost.** One more system call on a connection that is made during a silence.

**Test.** `NewConnection.AfterASilenceItsProbeDoesNotShareAPacketWithBulkWork` in tests/protocol/recovery_test.cpp, which fails without the fix.
