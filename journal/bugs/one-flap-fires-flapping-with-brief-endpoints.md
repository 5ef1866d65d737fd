# One flap fired `StileLaneFlapping` at a node that makes an endpoint for each request

**Status:** fixed.

**Found by** independent testing of the alert rules.

**How it showed.** A node made and closed twenty endpoints a second. One card was down for 3 s, some 70 `down` events were counted, and the alert fired.

**Cause.** Every new endpoint counts its own `down`, and the rule divides by the endpoints that were open at a scrape.

**Fix.** The count must also have risen in four or more of the 15 minutes.

**Cost.** A burst of flaps that is over within three minutes fires nothing.

**Test.** "nor at a node that makes an endpoint for each request" in tests/operations/alerts_test.yml, which fails without the fix.
