# A peer that restarts with one lane away is locked out, if it is relayed or of wire version 5

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** With a write in doubt, every reset failed after the restart of a peer that (1) advertised a relay for a card that it had lost, (2) listened on loopback behind relays, of which one was dark, or (3) was of wire version 5 and had lost a card.

**Cause.** In (1) the relay connected and said nothing, as a stopped process does. In (2) and (3) there was no port id to know the machine by.

**Fix.** (1) A newcomer that has two of the peer's sockets in [the peer's own network namespace](paused-peer-is-taken-for-dead.md) is taken, whatever the other lanes do. (2) A socket on no card has a port id, from the boot and the network namespace.
An origin of the last release takes a matching id for proof of death, and this one is such proof. That was run by hand, with an origin of 97f3f62 and a peer of this release on loopback: on one address, on four, and behind NAT with and without a dark lane. A paused peer failed the reset and was taken back, and a restarted one gave `peer_restarted` and then `ok`, just as between two nodes of 97f3f62.

**What was undone.** For (1), an advertised relay was no sign of life. For (3), a newcomer was taken that answered at two of the peer's IP addresses, while the rest were silent. Each let a write land after a reset had succeeded, which is worse than a reset that fails.

**Cost.** (3) is locked out again until its card is back, and so is (1) after a reboot. A new endpoint or `redirect()` gets in.

**What is left.** (3), which tells nothing that a neighbour of a peer that is cut off would not. (1) after a reboot or with one direct card, and (2) after a reboot: a copy of the machine's image could say the same. And a reboot that leaves only an advertised relay which the endpoint had never used, since a verdict has no port id for such a lane.

**Test.** In tests/ports/identity_test.cpp, `AdvertisedRelayTimed.DoesNotHideARestart` and `ProxiedTimed.*`. `TakenFirstLaneTimed.NorIfThatPeerIsCutOffAtItsThird` and `MovedCardTimed.NorAtAClone…` fail with the parts that were undone.
The `KnownIssue` cases of `UpgradeTimed`, `AdvertisedRelayTimed`, `ProxiedTimed` and `AddressesTimed` are expected to fail.
