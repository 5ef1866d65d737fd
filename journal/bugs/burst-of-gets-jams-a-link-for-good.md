# One burst of gets jammed a half-loaded link for good

**Status:** fixed in part: at 20 kB a second for each endpoint much of the link is still wasted.

**Found by** an independent model that tested overload.

**How it showed.** Sixteen ranks get blocks of 1 MiB from another machine's sixteen, each on a new endpoint, at half of a link of 100 Mbit/s with a queue of 50 ms. Once, each asks for eight more. That backlog should be gone in 25 s, and there is no fault.
On ea3e00eb the link stayed full, and finished blocks made up 3% of it. After 55 s, 443 blocks waited and a few had failed with `peer_failed`. The ranks asked again for 20 times what the link can carry, and dialled 1,100 times a second. That was so in 2 of 2 runs, and in neither of 2 controls. d1fd20d7 has it too. In single runs:

- With no burst, a steady 1.2 times the link got a quarter of it through, and three times got nothing through.
- With lasting endpoints and a burst of twelve, 136 of 478 blocks were done after 50 s.
- Puts wasted two thirds of the link for 40 s, but began to recover.
- At 400 Mbit/s, with 32 blocks a rank, almost nothing finished for 25 s, and then it recovered. At 1 Gbit/s it did well. It seems to take under about 100 kB a second for each endpoint.

On dc566761 finished blocks made up 4% of the link, 420 of 477 still waited, and 6 had failed.

**Cause.** With no hedges, 99% of the link was useful. No lane is waited for longer than 300 ms (src/protocol/multipath/loss_detector.cpp), and here a piece takes seconds. So its gets are asked for again on another lane, which shares the link, while the target still sends the old replies.
Hedges had no budget, and nothing paces gets as an incast does puts. Admission hardly acts, since a train's only sample is a finished lap (src/protocol/admission/turn.cpp).

**Fix.** Hedges, replaced connections and lost ones draw on [one budget for the node](../a-budget-for-repeats.md), which binds while work crawls. That page has the options, the cost and what is left.

**Test.** tests/scenes/half-loaded-link-survives-a-burst-of-gets, and `ABudgetForRepeats.*` and `ASpentBudget.*` in tests/protocol.
