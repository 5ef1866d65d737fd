# An endpoint that was resting could report `peer_failed` up to 20 ms late

**Status:** fixed.

**Found by** the simulator's `assault` weather, in 2 seeds of 1,000, once a change to the sharing of lanes had moved them.

**How it showed.** The target stopped while an endpoint [rested](../../docs/internals/protocol.md#a-crowded-link), and the error was 3 and 9 ms overdue. It was not seen on real sockets.

**Cause.** A resting endpoint asked at its first tick after 100 ms of silence. What was beyond the 100 ms counted as its own delay in asking, and was added to the deadline.

**Fix.** It sets its timer for that moment.

**Test.** `Resting.AsksAgainAfterALapseThoughThatIsBetweenTicks` in tests/protocol/crowd_test.cpp, which fails without the fix.
