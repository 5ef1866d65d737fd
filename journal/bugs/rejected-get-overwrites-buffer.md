# A long get that was rejected with `out_of_bounds` had overwritten its buffer

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** A get of 1 MiB and a byte from a region of 1 MiB was rejected, and the first MiB of the buffer had changed.

**Cause.** Each piece of 64 KiB was checked alone. Only the pieces of a put carried the extent of the whole.

**Fix.** A get's first piece in each bundle carries it too (`get_part`), and the target works it out for those behind. So every piece is rejected. The simulator's model now demands that of gets as of puts.

The extent was first sent with every piece. Those 16 bytes shifted the timing of `GetsBehindQueues.AreNotHeldUpByALaneThatIsFastOnlyForPuts` so that a slow lane on trial took four pieces of a batch and not three: 1.27, against a limit of 1.25. The test is unchanged, and passes with the shorter encoding, but it is that close to its limit.

**Cost.** Wire version 5. A target of version 4 is sent plain gets, so against one the bug remains.

**Test.** `Rejected.*/LargeGetOneByteTooLong` in tests/node/error_test.cpp, which fails without the fix; `Regions.ALongGetThatBeginsBeforeTheFirstOffsetLeavesItsBufferAlone`.
