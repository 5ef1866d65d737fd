# An abandoned push in a slow page failed its node's other endpoints to that peer

**Status:** fixed in part: they no longer fail, but wait for the page.

**Found by** an independent model that tested the core under load.

**How it showed.** A push met a page that took 6 s to fault in, and was abandoned. After the node's next transfer by another feeder, that and a plain endpoint got `peer_failed`. It was caused by [the fix for failed pushes](failed-push-lands-on-later-by-another-address.md).

**Cause.** That transfer has the node's connections dial again, with a hello that shuts the failed push out. The target cannot welcome them until that push's copy is over. It said that it was busy only if the hello's own session was stuck, so here it said nothing.

**Fix.** A hello that has waited 250 ms for its node's other sessions is answered as busy too.

**Test.** `ASlowPage.NorTheSiblingsOfAnAbandonedPushThatItHoldsUp` in tests/faults.
