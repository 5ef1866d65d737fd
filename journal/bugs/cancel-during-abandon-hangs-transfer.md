# A transfer that was cancelled just after a sibling was abandoned never ended

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** Its notification was waiting to be asked about again. The fix for abandon-fails-a-cancelled-sibling caused this.

**Cause.** Cancelling took it out of its queue to wait for the reset, whose answer moved on only jobs with pages in doubt.

**Fix.** That answer also moves on every job that has an error.

**Test.** `EndsATransferThatIsCancelledDuringAResetWithItsNotificationInDoubt` in tests/transfers/recovery_test.cpp.
