# A million transfers that waited for one peer stalled those to all others

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** With two million waiting for a paused peer, under 15 pushes to a healthy one completed in 10 s, and `push()` blocked for up to 9 s.

**Cause.** Every 20 ms the feeder visited each job, under the lock of all peers.

**Fix.** Silence is counted once, and jobs are ordered by expiry. At most 1,024 expire in a tick. The start and the end of an outage still visit each job once. A job is 32 bytes larger.

**Test.** `DoesNotVisitTheTransfersThatWait` in tests/transfers/recovery_test.cpp.
