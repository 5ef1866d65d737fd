# On rails with default routes, a card that the peer did not prefer was not used

**Status:** fixed.

**Found by** an independent model that tried to break the fixes of pairing.

**How it showed.** With one rail and the management network cut, work got `peer_failed` while the other rail was sound.

**Cause.** [Leaving such lanes to our fallback](fallback-is-dialled-from-a-fabric-card.md) caused it. That was already paired by subnet, so nobody took the lane.

**Fix.** A lane that is unpaired at the end goes by its routes after all.

**Test.** `Pairing.ADefaultRouteServesALaneThatOurFallbackHasLeft` in tests/ports.
