# Two offers of one version give a fleet different weights, and every fetch succeeds

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** Two trainers offered version 7 with different bytes, and eight workers were given both as seeds. Some got one trainer's bytes and some the other's.

**Cause.** An offer was known by a random number, so nobody could tell equal offers from different ones.

**Fix.** An offer is known [by content](../weights-by-content.md). A fetch asks each of its seeds once it has chosen, and fails with both addresses if one has another offer.

**Cost.** A dead seed holds up success for two seconds from the start. Fetches that share no reachable seed can still take different offers: each has its own seed's bytes, and neither can know of the other.

**Test.** `AFetchsSeeds.AreNamedIfTheyDisagree` in tests/weights/seeds_test.cpp, tests/weights/seed_poll_test.cpp, and the history's `repeat_the_number`.
