# A stuck connection on a long lane was never replaced, so a living peer failed though its fallback worked

**Status:** fixed in part: beyond a round trip of 300 ms it may still happen. At 400 ms it did not, and at 450 ms it did.

**Found by** independent testing of the core over long paths.

**How it showed.** The work was on a fallback of 90 ms beside a short fabric, or on one of four lanes of 250 ms. Its connection stuck while new ones would have passed, and every endpoint failed.

**Cause.** A rival had one interval to get from its dial to its hello, which takes two round trips. That interval came from the shortest lane, capped at 100 ms. So each rival was hung up in mid-handshake.

**Fix.** The driver says when TCP has connected, and the interval starts again there. So each step needs only one round trip, and 150 ms will do for a lane that has never been measured.
It is also at least a quarter more than the lane's own shortest round trip, up to 300 ms. That one is never forgotten, so no stall can lengthen it.

**Cost.** A rival's connection may wake its thread once more.

**Test.** `LongLane.AStuckFallbackIsReplacedBesideAShortFabric`, `SoIsOneOfAQuarterOfASecond` and `AFallbackThatHasNeverBeenMeasuredIsFoundAfterAnOutage` in tests/protocol/recovery_test.cpp, which fail without the fix.
What is left is shown by tests/known/long-lane-is-never-replaced, which is expected to fail.
