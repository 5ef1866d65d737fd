# One sender's wrong clock made a long-lived receiver fail other senders' notifications

**Status:** fixed in part.

**Found by** an independent model that tested the core.

**How it showed.** A sender whose clock was an hour ahead notified once, and 16,384 other streams followed. A new sender's transfer then met an outage of 3 s, and gave `peer_failed` despite a deadline of 60 s. Nothing was doubled.

**Cause.** A stream's number is its sender's wall clock. The ledger compared it with the highest that it had evicted of any sender's, and so took a new stream for one that it might have forgotten.

**Fix.** It keeps that number for each of 16,384 groups of senders, so a clock that is ahead costs one other sender in 16,384. A sender is still doubted if its own clock is behind by more than the age of the streams that are being evicted. To end that, the sender would have to say how old its stream is, which changes the wire.

**Test.** `ALedger.DoubtsNoOtherSenderForOneWhoseClockWasAhead` in tests/transfers/policy_test.cpp, and the expected failure after it.
