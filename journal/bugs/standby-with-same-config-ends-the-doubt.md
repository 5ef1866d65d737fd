# A standby with the peer's configuration answers for it as soon as it has one of its addresses

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). Typed text still [names only sockets](../../docs/internals/identity.md#what-no-design-can-tell). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the core.

**How it showed.** A peer and a standby listed the same four floating addresses. The peer was paused with a swap under way, and one address moved. A reset gave `ok` at the standby, and the swap then landed at the peer.
With the peer alive on three lanes, a connected endpoint got `peer_restarted`, and some lookups gave the standby's value.

**Cause.** A lane that is given by address, or advertised, is in a node's address whether or not it leads there. The origin took every lane that a newcomer listed for one that it had.

**Fix.** A listed lane counts as the newcomer's only if the verdict has a port id for it, which says that its address is on that machine, or once it has led there (`PeerLanes::held_by`). The list is still believed
after a restart in the peer's namespace, and after a `redirect()` to that whole address. With no write in doubt, a newcomer that only lists some of the lanes waits up to half a second for the peer to answer at those.

**Cost.** With a write in doubt, a successor is kept out while a lane that it cannot show to be its own is dark. That is an advertised relay, or an address that it lacks, of a container that is made anew or of a standby;
and any lane of a successor of wire version 5, or of version 6 on another card. If the endpoint leaves such a lane out, or can never reach it, that takes a new endpoint or a redirect. 0.2.1 took them all.
A reboot with such a lane dark is known half a second later. So much later, too, is a `lookup` answered by a node whose first lane is a dark relay, and which has only one direct lane.

**What is left, and why.**

- A verdict has the same zero for an address that a node lacks as for a relay. To hold a new endpoint's work back from every such node would delay each first contact with a sound one, so only questions wait, and only at a node that has one later lane.
  A standby that has the first address, or two, is [named by the address](../../docs/internals/identity.md#who-an-address-names). Telling the two zeros apart takes a new wire version.
- A standby of 0.2.1 on wildcards tells an id for each address that it advertises. One of wire version 6, or of version 7 with 16 lanes, is believed if it has the peer's card and host name, since otherwise no restart of such a peer could be taken with a lane dark.

**Test.** `SameConfigTimed.No*` and `…AStandbyWithOneOfThem…` in tests/ports/identity_test.cpp fail without the fix. `…KnownIssueItTakesANewEndpointFromThatPeer` and `AllAdvertisedTimed.KnownIssue…` are expected to fail.
