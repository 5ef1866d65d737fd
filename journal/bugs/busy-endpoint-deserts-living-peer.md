# A busy endpoint left its living peer for the machine that had been given the peer's first address

**Status:** fixed. An endpoint that has no connection to the peer [still cannot tell](k2-wrong-node-answers.md).

**Found by** independent testing of ports and discovery.

**How it showed.** A peer lost its first address, which another machine's agent then got. The endpoint gave `peer_restarted` while
three lanes carried its work, and after a reset it was the other node's.

**Cause.** The first lane names a node, so the newcomer passed for a successor, though the peer was answering elsewhere.

**Fix.** `PeerLanes::vet_successor` hangs up on a node that has only the first lane, while a connection is up to another socket that the peer
advertises. If that connection then says nothing for 250 ms, the newcomer is taken. If it speaks after that, the newcomer is a
neighbour, and is refused until the endpoint has failed with `peer_failed`.

**Cost.** A successor with other ports is met some 250 ms later, if its predecessor's connections were not reset. A proven neighbour
is taken for the successor only after one `peer_failed`.

**Test.** `TakenFirstLaneTimed.*` in tests/ports/identity_test.cpp, which fail without the fix.
