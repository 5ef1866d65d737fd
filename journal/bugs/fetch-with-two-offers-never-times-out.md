# A fetch that has two seeds with offers of their own never times out

**Status:** fixed.

**Found by** an independent model that tested payload by reference and weights.

**How it showed.** Two seeds offered the same bytes, and the receiver's path then passed only small packets. With a timeout of 5 s, the fetch still ran after 40 s. It changed seed every 2.5 s, and threw away what it had.

**Cause.** With no progress for half its timeout, a fetch began again from any other offer, and its timeout did too.

**Fix.** Equal offers are one, so it keeps its bytes. It begins again only if no seed has its own offer whole, and its timeout runs on.

The read of a manifest, which only words an error, had no limit either, and now has. And a new beginning freed the digests while a read could still land in them; it now ends its reads first.

**Cost.** None.

**Test.** `AFetchsSeeds.DoNotTakeTurnsToOutlastItsTimeout` in tests/weights/seeds_test.cpp, and `ASeedPoll.KeepsToItsOfferWhileASeedHasThatWhole`.
