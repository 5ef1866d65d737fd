# After `stile ping` and the loss of a lane, an idle node's drain took 49 s

**Status:** fixed. 0.4.0 takes 2 s.

**Found by** an independent model that tested the operator's tools.

**How it showed.** An operator pinged a node, disabled a lane or lost its cable, and drained it. The drain failed after its 30 s, and named the ping, which had ended.

**Cause.** The ping tries each lane from a node with no other. The drain could not dial the one on the lost lane, so it had no evidence that it had gone.

**Fix.** Each of those nodes [says goodbye](../a-drain-needs-a-word.md) on its connection, whether or not the peer drains. The drain then takes 0.1 s.

**Not chosen.** Any sender that has only looked could be let go if it cannot be dialled just now. But a lookup is how work begins, and that work would be lost. So another program with that one lane, or the ping of 0.4.0, is still awaited until its session ends.

**Test.** tests/scenes/drain-ends-after-a-ping-by-a-lost-lane.
