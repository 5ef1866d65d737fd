# A reset waited 1.8 s for a process whose restart its endpoint had already reported

**Status:** fixed.

**Found by** `history.EveryPromiseHoldsUnderRealFaults` under ASan, in CI.

**How it showed.** A peer came back with one lane fewer, and 0.7 s later lost its fabric. A reset that began after that took 1.8 s. The wait for old writes to expire excuses most of that, so the history failed only if a client had paused for about a second before its reset. In eight such episodes at a slowdown of 8, four resets passed the limit of 650 ms, by up to 285 ms.

**Cause.** A reset took the first answer only of a node that lists every lane. Any other had to be found on all lanes again, and the silent ones were waited for.

**Fix.** `PeerIdentity` remembers the node that gave it `peer_restarted`, if no lane was silent and that node held two of the peer's ports and had no host of its own. In twelve episodes the longest wait was then 303 ms. A node that was seen on one lane may be a neighbour at a private address, so it still waits for the other lanes.

**Test.** `Pin.OrOfOneWithALaneFewerWhoseRestartHasBeenReported` in tests/node/peer_identity_test.cpp, and the two after it.
