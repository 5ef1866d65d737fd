# Abandoning one transfer restarted the deadline of a silent peer's others

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** One push was abandoned after 1.8 s of silence. Another, with a deadline of 2 s, failed after 3.8 s.

**Cause.** Abandoning resets the endpoint, and a reset has two seconds of its own.

**Fix.** The feeder asks how long the silence has lasted. If the reset has no answer when the two seconds are over, the outage begins then.

**Test.** `GoesOnCountingASilenceInWhichATransferIsAbandoned` in tests/transfers/recovery_test.cpp.
