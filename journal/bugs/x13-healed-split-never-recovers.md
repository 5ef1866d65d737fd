# After a partition healed, a cluster of first contacts never recovered

**Status:** fixed.

**Found by** an independent model that tested stress.

**How it showed.** With links a third full, 95% of the handoffs failed for as long as the load lasted.

**Cause.** Each waiting endpoint took the full queue for an outage, and dialled some 60 times.

**Fix.** [One dial schedule](../one-dial-schedule.md), which waits as long as the node's dials are known to take. [A fuller link](healed-split-overloads-a-link.md) needs admission too.

**Test.** `ASplitThatHeals.LeavesNoQueueOnALinkThatIsHalfFull` and `OneSchedule.*` in tests/protocol.
