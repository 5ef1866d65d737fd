# An empty get's reply makes a rejected batch `cancelled`

**Status:** fixed.

**How it showed.** A batch of gets was rejected before any of its buffers had been written, and completed with `cancelled` in place of the rejection. No byte was wrong, and `error()` named the cause.

**Cause.** A later entry of the batch was empty, and its reply had come. That counted as a buffer that had begun to be filled.

**Found by** the simulator, in *movers* weather. **Test:** `Queue.AReplyBehindARejectedGetMakesTheBatchCancelledOnlyIfItHadBytes`.
