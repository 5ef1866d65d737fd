# A sender that preferred no card never dialled a rank's other cards

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With the receiver's preferred card and its fallback down, work got `peer_failed`, with "this node is not on its network" for two lanes that worked.

**Cause.** The rank lists those cards as fallbacks. Lanes of different kinds were paired only if the sender had a preference of its own.

**Fix.** A peer's fallback is dialled from the fabric port whose subnet or route leads there: ahead of order if that port is unused, and otherwise if the lane would have none.

**Test.** `RoutedRails.ASenderThatPrefersNoCardUsesThoseThatItsPeerDoesNotPrefer` and `Pairing.CardsThatThePeerDoesNotPreferAreDialledFromTheirRails` in tests/ports, which fail without the fix.
