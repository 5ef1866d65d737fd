# A put that had written megabytes reported `bad_key`, which means "not applied"

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** A region was revoked while one put of 16 MiB was under way. It completed with `bad_key`, and up to 10 MB of the target's memory had changed.

**Cause.** The code of the first piece to be rejected became that of the whole call, whatever its other pieces had done. The same went for a get, and for a batch with one bad entry.

**Fix.** A call completes with a rejection only if none of it changed memory, and otherwise with `cancelled`. `Endpoint::error()` still names the rejection. The origin knows of earlier pieces and of replies. The target remembers which puts it has begun to write, and its ack names the first of those from the rejected one on. The simulator now fails any rejection of a call that changed memory.

**Cost.** A caller who tests a batch's completion for `out_of_bounds` must now ask `error()`. Four unused bytes of the ack are used, in wire version 5. With a target of version 4, a put whose first piece is stopped half way is still called rejected.

**Test.** `Regions.APutOrAGetThatIsRejectedBecauseOfARevocationHasChangedNothing` and `Regions.ABatchIsRejectedOnlyIfNoneOfItWasApplied` in tests/node/region_test.cpp, which fail without the fix.

Seven tests had pinned the rejection as the completion of such a call: two of `LateWrite`, two of `Batch`, and one each of `Recovery`, `SmallPages` and `LongBatch`. They now demand that code of `error()`.
