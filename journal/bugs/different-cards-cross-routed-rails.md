# On routed rails, ranks that preferred different cards needed both rails

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With `cards = "eth0; eth1"`, rank 1 got `peer_failed` from rank 0 of another host when one cable was pulled. With `rp_filter = 1` they could not talk at all.

**Cause.** With no common subnet, lanes were paired by kind and order. `cards` changes the kinds, so eth0 dialled eth1, and each connection left by one rail and was answered by the other.

**Fix.** After subnets, a lane is paired with the card that has the narrowest route to it. The narrowest route alone would not do: where cards are routed by source address, or share a multipath route, the main table sends every lane by one card, and order was right. So routes count only if they send no more lanes one way than it has cards, or cover one card's rail and no other's. Other routing tables are not read.

**Test.** `RoutedRails.RanksThatPreferDifferentCardsOutliveOneCable` and `Pairing.AndBeforeTheKindThatARankHasGivenItsCards` in tests/ports fail without the fix. `Pairing.RoutesThatSendEveryLaneOneWayTellNothing` guards the other side.
