# A preferred card whose address came late was a fallback for good

**Status:** fixed in part: if its lane names the card, as `%eth1:7000` does, and another preferred card has an address.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With `cards = "l0,l1"`, l1 got its address a second after the start. Peers used it only as a fallback. 0.3.0 does so too.

**Cause.** Lanes' kinds are chosen once, at the start, by the cards that have their addresses.

**Fix.** A lane that has no address goes by the card in its name.

**What is left.** A lane that is named by an address or a subnet has no card until then, and stays a fallback. If no preferred card has an address, the node prefers none, since it would otherwise have only fallbacks. Both only cost speed. A cure must change lanes' kinds while the node runs, and was not tried.

**Test.** `PreferredCards` in tests/ports/survey_test.cpp. Its `KnownIssue` tests show what is left.
