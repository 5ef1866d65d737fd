# On a full thread, a path that passes only handshakes gives `peer_failed` late

**Status:** open. It had been fixed in part, as below. Since [the new search](../the-search-on-real-processes.md#answers-that-are-no-reason-to-wait), answered datagrams put the failure off to 30 s, on any thread.

**Found by** independent testing of the two seconds.

**How it showed.** One I/O thread kept 500 endpoints busy. The path then dropped all of the origin's packets but those of handshakes. The last endpoint failed after 2.7 s, or 3.8 s when both nodes shared a core.
Promise 6 allows 2.25 s. With nothing passed it took 2.1 s, and with a light load 2.2 s. The last release took 2.6 s.

**Cause.** By reading: an endpoint does not count its own waits for the thread, and the handshakes keep that full. The [shared verdict](k22-saturated-node-reports-failure-late.md) makes up for such waits only
if nothing at all has been heard from the peer, and a handshake counts as heard.

**Fix.** The peer's endpoints note handshakes apart from other bytes (`PeerBoard::greeted`). Handshakes still hold the verdict back, since a lane may have come back, but not once they have kept coming for a second of the silence.
Half of the endpoints then fail within 2.1 s, and the last after 2.3 to 2.4 s, where it took 2.6 s beside it.

**Cost.** 12 KiB in each node. If such a path mends at the last moment, an endpoint whose clock is behind may be failed in mid-handshake, though only if nobody has had an answer for 2.05 s.

**What is left.** A verdict holds only for work that began within 100 ms of its finder's. Later work waits for another endpoint to fail by its own clock, and that one may have 250 ms of overtime.
Applying verdicts to endpoints whose overtime was over changed nothing.
To deny the overtime where handshakes have long led to nothing, or to widen the 100 ms, has not been tried. Either would fail a living peer whose path mends at the last moment.

**Test.** That fix went with the old search, and so did its unit tests.
The bug is shown by tests/known/handshakes-alone-put-off-a-crowds-failure, which is expected to fail.
