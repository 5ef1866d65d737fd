# A write that failed by an old node's relay landed on a later, confirmed one

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** A node of wire version 5 (a585486) was reached through a relay. A write failed while the relay held it. After `fi_enable`, or the relay's
removal, a write by the node's own name succeeded. The relay then delivered the first over it. With a target of 97f3f62, which has wire version 6, it does not happen.

**Cause.** The provider read a node's incarnation from the answer to `get_address`, where such a node has zeros. It then went by lanes, and a relay has none of the node's.
So [the old endpoint](fabric-reinserted-peer-old-write-lands.md) was not reset ahead of the new write.

**Fix.** Every wire version tells the incarnation in its welcome. The provider takes it from there, by `Endpoint::peer_incarnation` (a new call), so an old node is known as
well as a new one, and every rule that went by an old node's lanes is gone. So is [their cost](fabric-old-release-nodes-with-one-private-lane-are-one-peer.md).
An old endpoint that was redirected is now dropped only if its own node has answered the reset.

A first draft compared the lanes that the two addresses' nodes had listed. That misses a node that was renumbered in between, and joins two that list the same lanes behind two relays.

**Cost.** None. Nothing changes on the wire.

**Test.** `OldNodeBehindARelay.*` in tests/libfabric/recovery_test.cpp, which fail without the fix. The model in tests/fabric_model no longer excuses a late write at an old node.
The case was run again with a target of a585486.

Of 60,000 of the model's histories, seed 39802 has a late write, at a node that is not old. There the stand-in lets a third node answer a reset, because a second address had added lanes to the endpoint.
Stile itself does not, while the peer may be at its other lanes: on real sockets that reset gave `peer_failed`, and no write was lost.
