# A card that was set down shifted the others onto the wrong rails

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With a default route on each of three cards and a peer with two, setting the first down gave `peer_failed` while the second rail worked.

**Cause.** [Pairing by route](different-cards-cross-routed-rails.md) caused it. It took a card's lack of a route as evidence. But a card that is down has lost its routes, and one that is routed by source address never had any.

**Fix.** A route singles nothing out if it covers a live card that has no route of its own. A card that is down keeps its place among those that share the route. Earlier fixes each served one layout and broke another, so pairing.hpp now states the invariants, and a test checks them on every layout of up to four rails.

That test, and a comparison with 0.3.0 on real nodes, showed two more faults, which are fixed too. When our card on the peer's preferred rail was down, its other rails were dialled from our fallback. And a card could not stand in for one that was down if the rank did not prefer it, or if it dialled one of the peer's fallbacks.

**Test.** `EveryLayout.PairsOtherRailsIfBothEndsListThemAlike` and `EveryLayout.PairsTheRailsThatSubnetsOrRoutesShow` in tests/ports fail without the fix.
