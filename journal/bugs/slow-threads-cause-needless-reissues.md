# Slow threads alone made work be sent twice too often

**Status:** fixed.

**Found by** the simulator, once the dial schedule had changed which seeds do what.

**How it showed.** That happened in 23 of 2,195 seeds with slow threads and no fault, where 1% is allowed. Over 13,000 such seeds the rate had been 1.06% before that change too.

**Cause.** A target called a lane quiet since its probe had come, though the answer had only just left a slow thread. And an endpoint closed its extra streams after 750 ms without progress, even while the whole peer was paused.

**Fix.** A lane is quiet only from its last answer on, which gave 0.98%. Streams are closed only while the peer is heard, which gave 0.88%. Stamping the answer as its write began gained as much, but changed a time that has other uses.

**Test.** `sim.ThePromisesHoldUnderSimulatedFaults`, with its limit unchanged.
