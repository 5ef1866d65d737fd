# A stuck connection on a long lane was never replaced, so a living peer failed though its fallback worked

**Status:** fixed.

**Found by** independent testing of the core over long paths.

**How it showed.** The work was on a fallback of 90 ms beside a short fabric, or on one of four lanes of 250 ms. Its connection stuck while new ones would have passed, and every endpoint failed.

**Cause.** A rival had one interval to get from its dial to its hello, which takes two round trips. That interval came from the shortest lane, capped at 100 ms. So each rival was hung up in mid-handshake.

**Fix.** A rival that is replaced before its hello is no longer hung up. It goes on as a [scout](../../docs/internals/protocol.md#a-lane-that-comes-back), with a quarter more than its lane's round trip for each step, or 500 ms if that is unknown.
It holds at 600 ms. Not far beyond that, the wait for a rival and the two round trips that it needs no longer fit in two seconds.

**Cost.** A rival's connection may wake its thread once more. A silent lane that is long, or has never been measured, has several dials under way.

**Test.** `LongLane.AStuckFallbackIsReplacedBesideAShortFabric`, `SoIsOneOfAQuarterOfASecond`, `AndOnesThatAreLongerStill` and `AFallbackThatHasNeverBeenMeasuredIsFoundAfterAnOutage` in tests/protocol/recovery_test.cpp, which fail without the fix.
