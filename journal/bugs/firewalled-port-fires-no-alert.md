# A port that a firewall closed while its node was running fired no alert

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** Four nodes sent to each other, and an input rule closed one's port of lane 1. Its own dials still worked. No alert had fired after 13 minutes.

**Cause.** `StilePortDark` left a port with closed connections to `StilePortDown`. That adds up both directions, and three that were down were not more than three that were up.

**Fix.** `StilePortDark` gives way only if none of the port's own dials work either.

**Cost.** Such a port fires both alerts if its node hears from more peers than it sends to.

**Test.** "a port that a firewall has closed is dark, though its own dials work" in tests/operations/alerts_test.yml, which fails without the fix.
