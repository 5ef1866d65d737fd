# The search for dead peers fills their machine's link, and puts off their own verdicts

**Status:** fixed. It was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** One node kept a link of 1,000 packets a second 60% full, and made 30 more first contacts a second with 64 other nodes behind it. Those were killed.
Only 41 of 425 trains to the living then got through, and the verdicts took 10 to 12 s. The old search had all 451, and 2.0 s. Stopped peers did the same.

**Cause.** A contact with a dead peer cost some 50 packets: redials of lanes that refused, blind dials, a last call on each lane, and 15 questions or more. That made a queue. The questions used up the node's tokens, the two seconds stood still meanwhile, and so the dials went on.

**Fix.** Where a machine answers datagrams through a queue, a watch gets one unearned dial in two seconds, and no last call. A verdict takes 7 questions if none are being lost, and none if every lane resets dials.
A watch that has no token only asks later, and its two seconds run on. One whose peer has failed asks at most twice a second. The same scene then had 439 trains for 415 offered, and every verdict at 2.10 s.

**Test.** tests/scenes/killed-peers-leave-the-link-to-the-living, and `sim.fleet.ManyThatStopLeaveTheLinkToTheLiving`.
