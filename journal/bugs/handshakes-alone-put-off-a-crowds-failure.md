# On a full thread, a path that passes only handshakes gives `peer_failed` late

**Status:** open.

**Found by** independent testing of the two seconds.

**How it showed.** One I/O thread kept 500 endpoints busy. The path then dropped all of the origin's packets but those of handshakes. The last endpoint failed after 2.7 s, or 3.8 s when both nodes shared a core.
Promise 6 allows 2.25 s. With nothing passed it took 2.1 s, and with a light load 2.2 s. The last release took 2.6 s.

**Cause.** By reading: an endpoint does not count its own waits for the thread, and the handshakes keep that full. The [shared verdict](k22-saturated-node-reports-failure-late.md) makes up for such waits only
if nothing at all has been heard from the peer, and a handshake counts as heard.

**What was tried.** Nothing. If handshakes did not count, the verdict would fail endpoints that are in the middle of one on a lane that has come back, which is worse than a late error.
It would have to tell those from handshakes that have already led to nothing.

**Test.** tests/known/handshakes-alone-put-off-a-crowds-failure, which is expected to fail.
