# After an `abandon()`, another transfer reported a dead peer 0.5 s late

**Status:** fixed. No release had it.

**Found by** an independent model that recorded clients' requests and checked them against the promises.

**How it showed.** A peer died, and a push to it was abandoned. A transfer by another `Transfers`, or by another address of that process, then failed after 2.60 s. 0.4.0 took 2.00 s.

**Cause.** A transfer waits up to 500 ms for the reset of another's failed writes. Its endpoint had no work meanwhile, so no silence was counted.

**Fix.** A feeder probes its peer while any job is paused, as it did while one waited at a gate. It now takes 2.10 s.

**Test.** `AFailedPushTimed.DoesNotPutOffTheDeadlineOfOneThatWaitsForItsReset`.
