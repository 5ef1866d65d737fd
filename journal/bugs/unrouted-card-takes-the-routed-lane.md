# A card with no route took a peer's only lane from the card that had one

**Status:** fixed.

**Found by** an independent model that tried to break the fixes of pairing.

**How it showed.** The first operation gave `peer_failed`, with no fault. 0.3.0 fails too.

**Cause.** A card that the main table gives no route was presumed to be routed by source address.

**Fix.** It is presumed so only if the kernel has a rule that leads to another table, and such a table has a route by that card, or with several next hops, to more than the card's subnet. Pairing is then [by order](rails-routed-by-source-are-crossed.md), even if no rule picks that route for the peer.
At first any rule was enough, so a VPN's or a firewall's brought the bug back. An independent model that read the fix found that.

**Test.** `Pairing.ACardThatSurelyHasNoRouteLeavesTheLaneToOneThatHas` and `RoutedRails.APeersOnlyLaneIsDialledFromTheCardThatHasARoute` in tests/ports. Both fail without the fix.
