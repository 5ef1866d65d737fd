# A node that had drained went on confirming notifications

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** An endpoint that was connected by `host:port` had nine more notifications confirmed after the drain had succeeded, and they were lost with the receiver.

**Cause.** The sender's refusal went by the process that the address named. And only senders refused anything, so one that had never been told was confirmed too.

**Fix.** The sender goes by the process that it has met. And a node that has drained confirms no notification or block, whoever sends it. `stile drain` also waits until the program has taken what would die with it.

**What failed.** An independent model that tried to break the fixes of drains found that a newcomer's block, now held, kept the next call of the same drain from ending. Success is final now. And to wait for all notifications stopped the drain of a program that takes them only afterwards, so it waits only if the program has ever taken one.

**Test.** `Maintenance.AnEndpointThatKnowsADrainedNodeByItsPort...`, `ADrainedNodeConfirmsNothing...` and `ADrainFromOutsideWaits...` in tests/operations.
