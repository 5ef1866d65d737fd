# A second thread's `quiesce()` made the first return early

**Status:** fixed.

**Found by** an independent model that tested transfers.

**How it showed.** Two threads called it 100 ms apart while the peer's lanes were stalled. The first returned at once,
and an abandoned push landed 0.85 s later.

**Cause.** Each call waits for a barrier, which is a job like any other. The second call abandoned every job, the
first one's barrier too.

**Fix.** Barriers are marked, and are not abandoned.

**Test.** `TwoWriters.EveryThreadThatQuiescesWaitsForThePeer` in tests/transfers.
