# On routed rails, a node without its first card's address could not be reached by its second

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Peers got `peer_failed` while plain TCP over the second rail reached its port.

**Cause.** A lane with no address is left out of the node's address, so the later ones move up, and lanes were paired by order. The peer dialled rail 1 from its address on rail 0.

**Fix.** [Routes come before order](different-cards-cross-routed-rails.md).

**Test.** `RoutedRails.APeerWhoseFirstCardHasNoAddressIsReachedByItsSecond` and `Pairing.RoutesComeBeforeOrder` in tests/ports, which fail without the fix.
