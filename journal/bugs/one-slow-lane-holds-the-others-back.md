# One slow lane failed a live peer, and slowed a failover to seconds

**Status:** fixed.

**Found by** an independent model that compared the code with 0.3.0. It came with [one dial schedule](../one-dial-schedule.md).

**How it showed.** With a queue of 0.6 s on the fallback, a flap of the fabric that lasted 0.77 s gave `peer_failed` at 2.0 s, in 3 of 3 runs.
With a round trip of 0.3 s on one fabric lane, a failover from the other two to a sound fallback took 1.1 to 3.2 s.

**Cause.** The node kept one delay for a machine, whichever lane had shown it. Quick lanes were then dialled at the slow one's pace, or not at all if that seemed too late.

**Fix.** [Each lane has its own delay](../delay-for-each-lane.md). The first handoff now ends after 0.82 to 0.86 s, and the failover takes 8 to 10 ms.

**Test.** `OneSlowLane.*` and `AGaugeThatWasPrompt.KeepsOneLanesQueueToThatLane` in tests/protocol/schedule_test.cpp.
