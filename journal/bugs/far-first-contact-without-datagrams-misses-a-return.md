# Without datagrams, a first contact can miss a peer that is back before the deadline

**Status:** open. It is a cost of [the new search](../the-new-search.md).

**Found by** a unit test of the old search that was brought back.

**How it showed.** The peer answers no datagram, as a node of 0.4 does not, and has never been reached. It is over 200 ms away, and cut off until every lane has had its first dial. Or it is over 100 ms away, and a near lane passes handshakes and no data. Or it is near, and back only in the last 100 ms. The work gets `peer_failed`.

**Cause.** Such a lane has one last call, 100 ms before the deadline, and TCP has 200 ms to connect. The old search dialled ever more often as the deadline neared. On sockets TCP also repeats each SYN after a second, which the test leaves out.

**What was tried.** One call 200 ms before the deadline missed near peers that were back after 1.8 s. The fallback now has two. Two for every lane would be four more dials of each dead peer.

**Test.** `AFirstContactWithoutDatagrams.KnownIssueMissesAFarPeerThatIsBackInTime` in tests/protocol/search_test.cpp.
