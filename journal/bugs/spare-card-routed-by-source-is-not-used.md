# A spare card that was routed by source address did not take over

**Status:** fixed. It came with [another fix](missing-card-crosses-routed-rails.md), and was never released.

**Found by** an independent model that tested the changes to the pairing of cards.

**How it showed.** The card with the default route lost its cable. Work for a routed peer with one lane got `peer_failed`, though a second card reached that peer by `ip rule from`.

**Cause.** Where the main table singled out the card that was down, a spare had to have that route too. But other tables are not read, so the lack of a route shows nothing.

**Fix.** Spares that have the route are given out first, and then any others. One that leads nowhere is no worse than a port that is down.

**Test.** `Pairing.ASpareNeedsNoRouteInTheMainTableButOneThatHasItComesFirst` in tests/ports. It replaces `APortOnAnotherRailIsNoSpare`, which asserted the mistake.
