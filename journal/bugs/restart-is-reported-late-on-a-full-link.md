# On a full link, `peer_restarted` came over a second after the restart

**Status:** fixed.

**Found by** the congested history. It came with the rule that a process is lost only once every lane has been tried.

**How it showed.** `meeting_the_replacement_ends_the_wait` failed for the node whose third lane has 10 Mbit/s. With that node's peers killed 30 times, its worst wait was 1,353 ms.

**Cause.** Each endpoint needed a handshake of its own on the slow lane, whose round trip was 120 ms. A trace of the dials showed three faults:

1. The schedule took a declined handshake for a silence. So the slow lane waited up to 400 ms for its turn, and a fast lane that then led the race cancelled its dial.
2. Bound work forgot that every lane had refused while the peer was down.
3. An endpoint that lost a packet on that lane went on waiting, though its siblings had the answer.

**Fix.** `PeerIdentity` tells the dialer which lanes keep a successor waiting. Those take no turns, and nothing leads.
Once any endpoint has met the successor on every lane, its first answer ends the others' wait. An endpoint that keeps to one process still tries each lane itself.
The cure of the second [gave wrong answers](stale-absence-hands-live-peer-to-standby.md), and was undone. The worst wait of 381 ms in 80 restarts was measured with it, so never held for a release.
Without it, a lone endpoint [broke the rule again](lossy-lane-delays-peer-restarted.md), and that entry has the present figures.

**Test.** `ARaceOfLanes.CancelsNoDialThatASuccessorWaitsFor` and the next in tests/protocol, and in tests/node `Pin.WhoseFirstAnswerThenEndsTheirWait` and `APeerThatRestartsTimed`.
