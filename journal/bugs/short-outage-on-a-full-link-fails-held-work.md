# On a full link, an outage of one second fails living peers

**Status:** fixed. It was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** Four nodes offered 32 peers twice their machine's link, which was cut for 1 to 1.5 s. Up to 253 of 2,700 trains failed, and with the old search 2 at most.

**Cause.** Every watch had begun its two seconds with the cut. After it they all asked into a queue that lost most packets, and each had time for a few questions.

**Fix.** Behind a queue a verdict takes as many questions as the recent losses call for, and those that an outage lost do not count. None failed in the same scene.

**Test.** `HeldWorkForManyPeers.NorIfThatFollowsAnOutage*`, and `sim.fleet.AShortCutOfAFullLinkFailsNobody`.
