# A node whose thread waited all the time for slow pages stayed on that one thread

**Status:** fixed before any release had it.

**Found by** an independent model that tested [a quiet rank](../a-quiet-rank.md).

**How it showed.** Six endpoints put to pages that each took 65 ms to fault in. Another peer's add took up to 0.97 s, where 0.4.0 took 0.34, and the puts ran at 0.38 of its rate.

**Cause.** A node ceased to be quiet by CPU time, by a crowd, or by a run of 75 ms. Shorter waits for pages gave none of these.

**Fix.** `Occupancy` counts the time that a thread spends in runs, less its waits for a core. It replaces the rule by CPU time. The scene then had the rate of 0.4.0. The worst add took over 0.5 s in two runs of thirteen, and in one of twelve on 0.4.0.

**Test.** `QuietThreads.SpreadForAFewRunsThatWaitAndComputeNothing`, in tests/node/quiet_threads_test.cpp.
