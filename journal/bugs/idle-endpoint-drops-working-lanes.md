# After 30 s of idleness an endpoint hung up its working lanes

**Status:** fixed.

**Found by** independent testing of [another fix](idle-endpoint-peer-restarted-after-flap.md), before it was released.

**How it showed.** Behind a firewall that passed established connections and no new ones, the first operation after 32 s got `peer_failed`.

**Cause.** That fix at first began a new era, with new connections, without trying the old ones.

**Fix.** The old ones are probed, and the work waits for the answer.

**Test.** `LongIdle.WorkWaitsForAProbeAndThenTakesTheOldConnections` in tests/protocol/origin_frames_test.cpp, which fails without the fix.
