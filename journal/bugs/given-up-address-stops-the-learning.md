# Once a peer had given up its first address, its endpoints learnt no new address of it

**Status:** fixed. It came with [the fix for an address that is given up](given-up-address-leads-to-a-neighbour.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** A peer's first address moved to a card that none of its lanes names. Later its second card was renumbered, and the other two were cut.
Every endpoint gave `peer_failed`, and so did its resets, though the second lane worked.

**Cause.** While the lane that an endpoint was given is missing from a shorter list, `PeerLanes::lay_out` waits for it, since a successor may have no other. It did so by ignoring the whole list.
That had been rare and brief, and was now what a living node said for good.

**Fix.** A list with anything new in it is taken up, with the missing lane added. On the other lanes the endpoint then asks for the peer by that list, since the peer may never have had the missing lane and the new ones at once.

**Test.** `GivenUpLane.*` in tests/ports/identity_test.cpp, which fail without the fix.
