# Work behind a reset failed less than two seconds after that had completed

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** A reset and an add were issued in an outage of 1.2 s. The reset completed with `ok`, the peer was then paused for 1 s, and the add gave `peer_failed`.

**Cause.** A welcome completes a reset, and no welcome counted as an answer, since a path can pass handshakes and nothing else. So the two seconds ran on from when the reset was issued.

**Fix.** The welcome that completes a reset is progress. There is one for each reset, so handshakes cannot keep the endpoint waiting. It is not shared with the peer's other endpoints. The simulator's deadline checker counts it too, and now fails the old code.

**Cost.** On a path that passes only handshakes, work behind a reset fails 2 s after the reset completed, and not 2 s after it was issued.

**Test.** `OriginWelcome.ButTheOneThatCompletesAResetIsProgress` in tests/protocol/origin_frames_test.cpp, which fails without the fix.
