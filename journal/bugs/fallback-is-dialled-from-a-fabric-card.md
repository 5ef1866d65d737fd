# A peer's fallback was dialled from a fabric card that had a default route

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With default routes on every card, an outage of the fabric gave `peer_failed` while the fallback's network worked.

**Cause.** [Pairing by route](different-cards-cross-routed-rails.md) caused it. It left our own fallback out of the ports that have a route, so the fabric's cards seemed singled out.

**Fix.** A route that our fallback has too, or a default one, says nothing of a lane that the peer lists as a fallback.

**Test.** `Pairing.NoRouteThatOurFallbackMayShareTakesThePeersFromIt` in tests/ports.
