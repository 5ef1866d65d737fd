# A peer that restarts with one lane away is locked out, if it is relayed or of wire version 5

**Status:** fixed in part. It came with [the guard for a write in doubt](reset-forgets-the-node-that-has-the-work.md).

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** With a write in doubt, every reset failed after the restart of a peer that (1) advertised a relay for a card that it had lost, (2) listened on loopback behind relays, of which one was dark, or (3) was of wire version 5 and had lost a card.

**Cause.** In (1) the relay connected and said nothing, as a stopped process does. In (2) and (3) there was no port id to know the machine by.

**Fix.** (1) A lane that the peer advertises with no port id is no sign of life, if it has direct lanes at two IP addresses. (2) A socket on no card has a port id, from the boot and the network namespace. (3) If the peer told no port id, a newcomer is taken that answers at two of its IP addresses, while the rest do not connect for half a second.

**Cost.** A write can land after a reset at a paused peer with no port id, if two of its addresses go to one node and the rest are cut off. So it can if a card moves, and only advertised relays still lead to the peer. The last release had both.

**What is left.** A peer with no port id that answers at one IP address alone; one on no card that has rebooted; and (1) for a peer of version 6 or less, or with one direct card. Each looks like a neighbour of a paused peer, and a late write is worse.

**Test.** In tests/ports/identity_test.cpp, `AddressesTimed.AnAdvertisedRelay…`, `…OnceItIsUpgraded` and `ProxiedTimed.*`. `ProxiedTimed.KnownIssue…` is expected to fail.
