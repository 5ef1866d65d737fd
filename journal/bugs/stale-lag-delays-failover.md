# After a target had lagged, work stood still for 1.65 s on a silent fabric

**Status:** fixed in part: work that closely follows a late answer can still wait that long.

**Found by** an independent model that tested the protocol. It came with [one dial schedule](../one-dial-schedule.md).

**How it showed.** Two seconds after a target's overload had ended, its fabric was cut. Adds took 1.65 s to go by the fallback, where the last release took 0.09.

**Cause.** An endpoint believed the lag in its last acknowledgement for four seconds, and gave each step three times as long.

**Fix.** After a pause as long as that lag, it counts for at most 128 ms. The adds then took 0.4 s.

**Cost.** Senders that pause between blocks probe a target that still lags, and dial it, sooner than those that do not.

**What is left.** With no such pause, a silent lane looks like the lag. To ask sooner is what [overwhelmed a starved receiver](senders-dial-a-starved-receiver-to-death.md).

**Test.** `ATargetThatLags.DoesNotKeepTheFallbackWaitingOnceItHasHadTimeToCatchUp` in tests/protocol/schedule_test.cpp. The `KnownIssue` case beside it shows what is left.
