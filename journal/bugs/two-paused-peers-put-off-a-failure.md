# After two peers have paused together, one that is cut off is reported after up to 10 s

**Status:** open. It came with [the watch](../the-new-search.md), and 0.4.0 takes 2.00 s.

**Found by** an independent model that recorded clients' requests and checked them against the promises.

**How it shows.** Two peers on two hosts are stopped together for 0.3 to 1.5 s, and go on. One is cut off within the next ten seconds. On idle links, its work fails after 3.6 to 9.8 s. With one peer paused it takes 2.10 s, and so it does if the peer is killed or stopped.

**Cause, by reading.** `QuestionBudget::note_trip` believes a late answer at once if another machine's has just been late, since it assumes that two are not paused together. The way then counts as full, and a verdict takes more questions.

**Why it is open.** No fix has been tried. That rule is how a node learns quickly of a queue on its own link, where a verdict that is too soon fails living peers.

**Test.** tests/known/two-paused-peers-put-off-a-failure, which is expected to fail.
