# A worker behind a relay times out while the relay fetches the new offer

**Status:** open. It was caused by [a fix](fetch-with-two-offers-never-times-out.md).

**Found by** an independent model that tested that fix.

**How it shows.** A trainer restarts in mid-fetch, and offers other bytes under the same version. Its relay begins again. A worker whose only seed is that relay gives `peer_failed`, if the set takes longer than its timeout less 3 s. 0.4.0 succeeded.

**Cause.** A fetch begins again only from an offer that a seed has whole, so that two partial offers cannot take turns for ever. Its timeout runs on meanwhile.

**What would cure it.** A report could say that its seed is advancing, and that could put off the timeout. To switch to a growing offer at once needs an argument that such switches end.

**Test.** `ASeedPoll.KnownIssueKeepsToALostOfferWhileItsSeedFetchesTheNewOne`.
