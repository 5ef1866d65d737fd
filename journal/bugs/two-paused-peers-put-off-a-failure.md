# After two peers have paused together, one that is cut off was reported after up to 10 s

**Status:** fixed. It came with [the watch](../the-new-search.md), and no release had it.

**Found by** an independent model that recorded clients' requests and checked them against the promises.

**How it shows.** Two peers on two hosts are stopped together for 0.3 to 1.5 s, and go on. One is cut off within the next ten seconds. On idle links, its work fails after 3.6 to 9.8 s. With one peer paused it takes 2.10 s, and so it does if the peer is killed or stopped.

**Cause.** `QuestionBudget::note_trip` believes a late answer at once if another machine's has just been late, since it assumes that two are not paused together. The way then counts as full, and a verdict takes more questions.

**Fix.** The questions that were asked later in the pause are answered along with the first, and had been ignored. Their shorter trips now correct it. Behind a queue of 3 s, fifteen simulated runs gave the same goodput and failures as before. No independent model has tried to break this.

**Test.** tests/scenes/two-paused-peers-fail-on-time.
