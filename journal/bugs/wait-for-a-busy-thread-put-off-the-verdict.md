# Work's wait for a busy thread was added to its two seconds

**Status:** fixed.

**Found by** [a trace](../the-last-quarter-second.md) of `history.EveryPromiseHoldsOnASaturatedNode`.

**How it showed.** On a saturated thread, work waited up to 174 ms to be taken in, and up to 88 ms of that in an outage. Its two seconds began only then, though other endpoints had been asking its peer in vain. No run was seen to fail by this alone.

**Cause.** The protocol was told when work reached it, and not when it was issued.

**Fix.** Each page of the submission queue has the time of its work. The two seconds run from then, but from no earlier than the silence of the sibling that has waited longest. So no time counts in which nobody asked. Nor does any in which the thread did not run.

**Cost.** One more reading of the clock for each page of a long batch. An endpoint is no larger.

**Test.** `SharedWatch.CountsTheWaitForABusyThreadWhileASiblingAskedInVain` and `ButNoneOfItInWhichNobodyAsked`. `Submissions.EveryPageSaysWhenItsWorkWasIssued` and `WorkIsNoOlderThanItsReset*` have the times.
