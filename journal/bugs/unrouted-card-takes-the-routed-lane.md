# A card with no route took a peer's only lane from the card that had one

**Status:** fixed.

**Found by** an independent model that tried to break the fixes of pairing.

**How it showed.** The first operation gave `peer_failed`, with no fault. 0.3.0 fails too.

**Cause.** A card that the main table gives no route was presumed to be routed by source address.

**Fix.** It is presumed so only if the kernel has a rule that leads to another table. On such a host it is still a guess.

**Test.** `Pairing.ACardThatSurelyHasNoRouteLeavesTheLaneToOneThatHas` in tests/ports.
