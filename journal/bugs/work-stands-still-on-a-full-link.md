# On a full link an endpoint's work can stand still for over a second, with no fault

**Status:** open.

**Found by** an independent audit of the tests, which put back two cases that the simulator had lost.

**How it showed.** Only in the simulator so far, where work must move within a second while a lane is sound. It did not in 5 seeds of 1,000 of the `convoy` weather, which has sixteen trains
on one link and had been deleted with turns. Nor did it in 3 seeds of 3,000 of `lockstep`, whose queues lack the jitter that had been added to hide this. No answer was wrong.

**Cause.** Traced in convoy seed 6 alone. The oldest piece is hedged onto a fresh connection, which meets TCP's timeouts in the full queue. The one lane that is moving takes later pieces
meanwhile, so nothing completes. In lockstep a full queue can lock one sender out.

**Fix.** None, and no cure has been tried since the audit. That seed suggests sending the oldest piece by the lane that is delivering.
Behind it is the cause of [the siege](k17-siege-steps-take-over-three-seconds.md): nothing shares a link among its endpoints.

**Test.** tests/known/work-stands-still-on-a-full-link, which is expected to fail. It runs convoy seeds 6, 323, 376, 423 and 822, and lockstep seeds 677, 1046 and 2650.
Changes to the protocol move the failures to other seeds, as one already has for 677, so only a run of thousands can show a cure.
