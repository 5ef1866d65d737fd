# A short cut fails living peers behind a queue that has not been seen to overflow

**Status:** fixed. It was never released.

**Found by** `sim.fleet.AShortCutOfAFullLinkFailsNobody`. It is not flaky: a seed repeats exactly, and 5 of 30 failed.

**How it showed.** At twice a link's load, a cut of 1.5 s failed one contact of 2,500. With that fixed, 5 of 200 seeds failed up to 18.

**Cause.** Two rules held only on a way that is known to be full, and a node that asks seldom has seen no loss. A silence that began with a lost packet, 0.5 to 0.9 s before the cut, was added to the cut. And the backlog after it lost all of a verdict's seven questions.

**Fix.** Behind any queue, a silence counts from the cut if the machine had gone on answering others. After a cut a verdict takes nineteen questions, until that peer has answered. None of 200 seeds fails.

**What failed.** Counting from the cut without that condition made a lone peer's verdict 316 ms late, in seed 81 of `assault`.
And counting so for a peer that had long been stopped made its verdicts 0.4 to 1.3 s late once its machine fell quiet, in `history.FirstContactsKeepTheirTwoSecondsAmongLatePeers`. On a full way that had been so before. The peer's own silence must now be recent too.

**Test.** That one, and `sim.fleet.NorDoesTheBacklogThatFollowsIt`.
