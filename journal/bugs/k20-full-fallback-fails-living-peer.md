# When the fabric failed under load, senders got `peer_failed` though the fallback worked

**Status:** fixed.

**Found by** independent testing of the core on congested links.

**How it showed.** 400 endpoints sent blocks to a node whose fabric went dark, and left a fallback of 100 Mbit/s. There were about 270 failures in 12 s, while single adds on new endpoints all got through.
With the first cause cured, 11 endpoints in a run of 50 s still finished no piece in 30 s, and failed for that.

**Cause.** A new connection proves itself by answering a probe. That left in one write with the reissued puts, and so in a full-sized packet. A queue that is full by bytes drops those, and lets small ones in.
And 400 connections have less than a packet each of that queue. So TCP timed out several times in a piece, and a connection that was replaced lost its part of one.

**Fix.** After 200 ms of silence the probe of a rival that has won goes alone, and its bundle waits for the answer, unless it is small. [Gets need that too](k20-gets-fail-on-full-fallback.md).
And the target [shares out a crowded link](../../docs/internals/protocol.md#a-crowded-link): it names a rest after each piece, so that only some twenty connections send at once.
The link stays about full, and drops 500 to 1,500 packets a second where it dropped 5,400. A fallback's first bundles are of one piece, since all come to it before its target can know of a crowd.

Leaving TCP 4 s to recover did not help. Nor did shortening the rest whenever the link's rate fell: lost packets lower that rate too, and so the overload came back.

**Cost.** Two bytes of each welcome and report, in wire version 6; older origins ignore them. One more round trip for bulk work, in a failover that has already taken 200 ms.
More than 16 senders that each get under about 25 Mbit/s for reasons of their own are taken for a crowd, and may lose up to half of their rate. That is reasoned, not measured.

**A test that was changed.** `Stuck.ARivalThatWinsLateSendsAProbeAheadOfItsWork` expected the bundle with the probe. It now expects it with the answer.

**Test.** `NewConnection.SendsNoPutsUntilItsProbeIsAnswered` in tests/protocol/recovery_test.cpp, and `sim.ATargetSharesOutACrowdedLink`, in which a third of the seeds fail if no rest is named.
tests/protocol/crowd_test.cpp has the rules one by one.
