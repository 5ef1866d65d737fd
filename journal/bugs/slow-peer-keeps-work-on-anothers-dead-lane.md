# A slow peer kept a sound peer's work on a dead lane for 8 s

**Status:** fixed in part: not if the sound peer is behind a queue too. No release had it.

**Found by** an independent model that tested the budget for repeats.

**How it showed.** A node had 16 gets of 1 MiB going to a peer on links of 2 Mbit/s. It also wrote blocks to another, 20 ms away, and one lane of that one was cut. A block then waited 8.75 and 9.11 s, where it was 0.44 s without the slow peer and 0.32 s on ea3e00eb. So it did when the whole fabric was cut and the fallback worked.

**Cause.** [The budget for repeats](../a-budget-for-repeats.md) is the node's. Its two exemptions were absolute times, of 2 and 100 ms, so they held only on a very short path. A test took the stall for right: it meant a queue, and modelled a long path.

**Fix.** The budget does not bind a lane that has a clear sibling (src/protocol/multipath/path_set.cpp). That one has delivered its own work, has since answered in about its least round trip, and would deliver the copy within 300 ms and two round trips. It takes both: an old endpoint's rates may date from before a jam, and a new one's least round trip may have the queue in it.
Probes are thinned only after 600 ms, so that a sibling can show this in time.

At first that made [the jam at 20 Mbit/s](../a-budget-for-repeats.md#what-is-left) worse: 22 and 27 trains failed, for 4 and 6. Five stricter variants of the rule changed little. New endpoints had "proved" up to 60 MB/s there: late replies to gets that a lane had lost were timed from its newest get.
What comes within a round trip now proves nothing, and 4 and 7 failed. With the fix the block above waits 0.34 to 0.45 s.

**What is left.** The lane still waits where other traffic keeps a queue before its siblings, or where it holds over 16 KiB and its endpoint has never proved a rate.

**Test.** `ASpentBudget.NorOnALongPathWithoutAQueue` and `NorWhenTheWholeFabricStalls` in tests/protocol. `LeavesALateLaneItsWorkBehindAQueueButNotForEver` now has a queue.
