# A failover to a busy target's fallback took six times that target's lag

**Status:** fixed.

**Found by** the saturated history. It came with [one dial schedule](../one-dial-schedule.md).

**How it showed.** `work_moves_to_the_fallback` allows a second. In three runs of five, a peer of the saturated node stood still for 1,037 to 1,173 ms, before excuses.

**Cause.** With a lag of 190 ms, the first dial left after three lags. The other lanes then gave that dial three more to connect, though a kernel connects however far behind its process is.

**Fix.** Until some dial has connected, it holds the others back only for the network's delay.

**Test.** `ATargetThatLags.IsGivenNoMoreTimeForThatToTakeAConnection` in tests/protocol.
