# A busy endpoint left its living peer for the machine that had been given the peer's first address

**Status:** fixed. An endpoint that has no connection to the peer [still cannot tell](k2-wrong-node-answers.md).

**Found by** independent testing of ports and discovery.

**How it showed.** A peer lost its first address, which another machine's agent then got. The endpoint gave `peer_restarted` while
three lanes carried its work, and after a reset it was the other node's.

**Cause.** The first lane names a node, so the newcomer passed for a successor, though the peer was answering elsewhere.

**Fix.** `PeerLanes::vet_successor` hangs up on a node that has only the first lane, while a connection is up to another socket that the peer
advertises. A restart resets those connections, at the latest when waiting work has them probed. If the peer speaks on them well after a refusal, the newcomer is a
neighbour, and is refused across resets too, until the endpoint has failed with `peer_failed`.

At first the newcomer was taken after 250 ms of silence. Further testing showed that this lost an endpoint that rested between blocks, or whose peer paused.

**Cost.** A successor that has only the first lane is met after one `peer_failed`, if its predecessor's connections fall silent and are never reset. That has since been [fixed for a reboot](rebooted-peer-gives-peer-failed.md).

**Test.** `TakenFirstLaneTimed.*` in tests/ports/identity_test.cpp, which fail without the fix.
