# When the fabric failed, endpoints that pulled got `peer_failed` though the fallback worked

**Status:** fixed.

**Found by** independent testing of the core on congested links.

**How it showed.** 200 endpoints pulled blocks from a node whose fabric went dark, and left a fallback of 100 Mbit/s. There were about 60 failures in 15 s.

**Cause.** A new connection asked for its gets along with its first probe. The answer then left with the replies, in full-sized packets that the full queue dropped.

**Fix.** The gets are [held back](k20-full-fallback-fails-living-peer.md) until the probe is answered. Having the target write that answer by itself was tried first, and left 2 failures of the 60:
it seems that TCP joins a small packet that has been dropped to what follows it.

**Cost.** One more round trip, in a failover that has already taken 200 ms.

**Test.** `NewConnection.NorAsksForRepliesThatTheAnswerWouldShareAPacketWith` in tests/protocol/recovery_test.cpp, which fails without the fix.
