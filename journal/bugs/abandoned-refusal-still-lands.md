# A push that was refused and then abandoned said `bad_key`, and went on landing

**Status:** fixed.

**Found by** an independent model that tried to break the fixes of the core.

**How it showed.** Its first page had a revoked handle, and the receiver was then paused. Up to 3.4 MB landed after the outcome, in 12 runs of 12.

**Cause.** An abandoned transfer does not wait for the reset that makes a rejection final, but it kept the rejection as its error.

**Fix.** `Feeder::finish` gives `cancelled` for such a push.

**Test.** `AFeeder.DoesNotCallSuchATransferRefusedIfItIsAbandoned` in tests/transfers.
