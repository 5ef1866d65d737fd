# Closing an endpoint that had a very long batch froze the node for its other peers

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** `close()` after a batch of 4.4 million pages held up another node's pings for 0.7 s; with 18 million that node got
`peer_failed`. A peer that failed under such a batch held others up for as much as 0.5 s.

**Cause.** An endpoint gave its origin all of a batch at once, however little had been sent, and `close()` did so only to cancel it. Growing
that queue and failing it are single steps under the endpoint's lock, for which I/O threads wait.

**Fix.** The origin is given two windows of operations at most, and the rest stays in its pages. A failure, a reset or a close refuses those a few
pages at a time, and lets go of the lock in between. A reset that waits behind them cancels at once.

**Test.** `AVeryLongBatch.IsGivenToTheOriginOnlyTwoWindowsAhead` and `.IsCancelledByCloseWithoutBeingQueuedFirst` in tests/node/outbound_test.cpp,
which fail without the fix. `.DoesNotKeepAResetWaiting` guards the fix itself.
