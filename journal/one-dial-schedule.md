# One dial schedule

**Status:** open. The design below is drafted, and is not in the product.

**Problem.** Delay is answered with more dials, so [a healed split](when-a-split-heals.md) can keep a link full for good.
Two hosts with links of 1,500 packets a second were split for 3 s. Of the handoffs begun 8 to 21 s after the heal, 1,076 of 1,158 failed in a connected cluster at 18% load, and 1,114 of 1,153 in a cold one at 35%.

## The draft

- The node keeps the least recent round trip of TCP's handshakes with other machines. It is behind a queue while that is at least 10 ms, and twice the least ever. A reading lasts 4 s.
- Behind a queue, every endpoint begins on one lane, for resets and bulk too. A round of the others goes when the best handshake has stood still for three such round trips, with no cap.
- Two last rounds go regardless: one queue's delay before the deadline, and at the last moment.
- The listener drops an accepted socket whose dialler has already hung up.

## Left to do

- The scouts' halving, `DialBudget`, `last_chance_`, `excused_` and `Width::racing` all remain in the draft. Until they go, it is one more policy.
- Neither the simulator nor `bottleneck_test.cpp` gives an origin the queue's delay, so neither runs the new rules.
- A receiver that is short of CPU connects promptly, so the gauge does not see it. It must serve established connections first.
- The cost in failover time and for a cold train is not measured. By design, a dead first lane is left after three times the queue's delay, for up to 4 s after the queue has gone.
