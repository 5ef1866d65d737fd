# A worker behind a relay timed out while the relay fetched the new offer

**Status:** fixed. It was caused by [a fix](fetch-with-two-offers-never-times-out.md), and no release had it.

**Found by** an independent model that tested that fix.

**How it showed.** A trainer restarted in mid-fetch, and offered other bytes under the same version. Its relay began again. A worker whose only seed was that relay gave `peer_failed`, if the set took longer than its timeout less 3 s. 0.4.0 succeeded.

**Cause.** A fetch began again only from an offer that a seed had whole, so that two partial offers could not take turns for ever. Its timeout ran on meanwhile.

**Fix.** A report says whether its seed's part is growing. A fetch whose offer is lost, and grows at no seed, takes one that does. It does so eight times at most, so such changes end. At first it never went back to a part of an offer that it had left, and an independent model failed it with a trainer that offered one set, another, and the first again.
Only to put off the timeout was not chosen: each relay in a chain would then wait for the whole of the one before it.

**Cost.** None.

**Test.** `test_a_worker_follows_its_relay_to_a_new_offer_before_that_has_it_all` in bindings/python/tests/weights_test.py. `ASeedPoll.TakesANewOffer…` and the two after it replace the test of the known issue.
