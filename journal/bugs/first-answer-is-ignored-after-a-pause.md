# An endpoint that had been stopped failed a peer that had just answered it

**Status:** fixed.

**Found by** the simulator, in 4 seeds of 400,000, once an independent review had shown that its deadline checker dated an answer by its question. Promise 6 dates it by when it was written.

**How it showed.** Origin and target were each stopped for a while. The target answered a probe and stopped again, and the endpoint gave `peer_failed` 0.4 s later.

**Cause.** An era's first report has no earlier one to be dated by, so it counts only if it answers a probe of the present silence. That silence was taken to begin where the two seconds did.
But they are put off by our own pauses, and by the 200 ms that are allowed for the way back, and then its own probe seemed older than it.

**Fix.** `PeerClock` keeps apart when the peer last proved that it had heard us, and where the two seconds begin.

**Test.** `Silence.AndByTheFirstAnswerOfAllThoughWeWereStoppedSinceItsProbe` and `…ThoughOtherBytesCameJustAfterItsProbeLeft` in tests/protocol/peer_clock_test.cpp fail without the fix.
The planted bug `answer-dated-by-its-question` guards the checker.
