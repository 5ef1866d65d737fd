# A stopped peer's late handshake can make its standby pass for a neighbour

**Status:** open. It fails work, and says so.

**Found by** `Standby.ThatGetsALaneTakesOverFromAStoppedPeer...`, once in the gate. With 96 copies at once on busy cores it fails 4 times in 288, and 3 times on d1fd20d7.

**How it shows.** The work gets `peer_failed`, "another node answers at this port", where the test expects `peer_restarted`.

**Cause,** as far as a count of bystanders shows. The peer answers a handshake on one lane, and is stopped. A busy origin reads that only after the standby has answered on another. `PeerIdentity::accept` takes the peer to have spoken later than the standby, which then counts as running beside it.

**What to try.** Date the peer's answer by its dial, as `note_bystanders` does for other answers. That makes more nodes count as successors, so it needs the identity scenes and the simulator. The test is unchanged.
