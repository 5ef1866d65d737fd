# A moment's shortage of memory at a seed of weights aborts its process

**Status:** fixed.

**Found by** an independent model that tested payload by reference and weights.

**How it showed.** While five processes fetched again and again, the seed's `operator new` failed now and then. It ended with `std::out_of_range` after 225 to 1,669 shortages.

**Cause.** A relay named its heir before it had made that follower's entry. If that failed, the next ask looked the entry up, and nothing caught what that threw.

**Fix.** The entry is made first. The same seed now lives through 18,699 shortages. Likewise, an offer or a fetch allocates its entry and its digests before it closes the last of its name, so a call that throws leaves that one open.

**Cost.** None.

**Test.** `ASeedOfWeights` in tests/starvation/weights_test.cpp, which fails each allocation in turn.
