# A dead sender's write landed on a later transfer that had succeeded

**Status:** fixed, between agents of 0.4.0.

**Found by** an independent model that read the known issues.

**How it showed.** A relay held a write, and its sender was killed. Another sender's NIXL WRITE, or the receiver's own READ by either API, filled that page and succeeded. The held write then landed on it, in 5 runs of 5 each.

**Cause.** NIXL had no tickets, and neither API told the ledger of its own reads.

**Fix.** [One ledger](../one-ledger.md) for all of them.

**Test.** bindings/python/tests/nixl_senders_test.py, all of which fails without the fix. `NixlOnADevice.AnEarlierWriteDoesNotLandOnWhatItHasRead` runs on the stand-in for CUDA.
