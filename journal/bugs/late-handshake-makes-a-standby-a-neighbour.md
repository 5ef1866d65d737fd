# A stopped peer's late handshake can make its standby pass for a neighbour

**Status:** fixed.

**Found by** `Standby.ThatGetsALaneTakesOverFromAStoppedPeer...`, once in the gate. With 96 copies at once on busy cores it fails 4 times in 288, and 3 times on d1fd20d7.

**How it showed.** The work got `peer_failed`, "another node answers at this port", where the test expects `peer_restarted`.

**Cause,** as far as a count of bystanders shows. The peer answers a handshake on one lane, and is stopped. A busy origin reads that only after the standby has answered on another. `PeerIdentity::accept` takes the peer to have spoken later than the standby, which then counts as running beside it.

**Fix.** A node is a bystander only once the peer has answered something that was *asked* after that node's answer: a dial, a hello, a probe or work. When an answer was read no longer counts.
To date the handshake by its dial alone would have forgotten a true neighbour that answered during it. So that finding is kept, and the peer's next answer confirms it.

**Tests.** `Pin.OneThatAnsweredBeforeItsProcess...` in tests/node. The test that found it is unchanged, and passed 768 times with 96 copies at once.
