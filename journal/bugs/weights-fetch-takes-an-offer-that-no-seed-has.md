# A fetch succeeds with a dead trainer's bytes, though its only seed offers new ones

**Status:** fixed.

**Found by** an independent model that tested public reports of weight updates.

**How it showed.** A trainer resumed from a checkpoint, and offered a number again while three servers were loading its first offer from a fourth. Two were told to fetch from the new trainer alone. In 41 of 80 fetches they got the old bytes.

**Cause.** A fetch that had yet to hear from its seed took the offer of any referred asker, since a seed's referral of the next newcomer could overtake its answer to this one. The third server was such an asker.

**Fix.** A fetch has no member, and so hears no asker, until a seed has reported an offer in the result of its own call ([by content](../weights-by-content.md)). Nobody is referred to it before that. The same scene now gives 0 of 20.

**Cost.** One more connection and round trip before the first byte.

**Test.** `AFetchsSeeds.AloneSayWhichOfferItTakes` in tests/weights/seeds_test.cpp, and the history's `repeat_the_number`.
