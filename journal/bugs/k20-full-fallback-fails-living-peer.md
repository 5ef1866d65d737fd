# When the fabric failed under load, senders got `peer_failed` in hundreds though the fallback worked

**Status:** fixed in part: the 270 failures are now none, or in some runs one. And if such an overload lasts, about one endpoint in a hundred finishes no piece in 30 s, and fails for that.

**Found by** independent testing of the core on congested links.

**How it showed.** 400 endpoints sent blocks to a node whose fabric went dark, and left a fallback of 100 Mbit/s. There were about 270 failures in 12 s, while single adds on new endpoints all got through.

**Cause.** A new connection proves itself by answering a probe. That left in one write with the reissued puts, and so in a full-sized packet. A queue that is full by bytes drops those, and lets small ones in.

**Fix.** After 200 ms of silence the probe of a rival that has won goes alone. It takes its bundle at once, so that no mute sibling does, but holds it back until the probe is answered, unless it is small.
Holding up a lane's first connection too cost a saturated node another round of its queue in every failover, and its history failed.
Giving the probe a write of its own was enough for these puts, but [not for gets](k20-gets-fail-on-full-fallback.md).

**What is left.** 400 connections have less than a packet each of that queue, so TCP times out several times in a piece, and a connection that is replaced loses its part of one. In 50 s, 3 endpoints
made no progress for 30 s. Leaving TCP 4 s to recover, once three replacements had been fruitless, helped no more than holding back did, and made seven simulator seeds in 100,000 stand still. It was taken out again.
The cure is for the target to share its link, as in [the siege](../a-siege-without-turns.md).

**Cost.** One more round trip for bulk work, in a failover that has already taken 200 ms.

**A test that was changed.** `Stuck.ARivalThatWinsLateSendsAProbeAheadOfItsWork` expected the bundle with the probe. It now expects it with the answer.

**Test.** `NewConnection.SendsNoPutsUntilItsProbeIsAnswered` in tests/protocol/recovery_test.cpp, which fails without the fix.
What is left is shown by tests/known/full-fallback-fails-living-peer, which is expected to fail.
