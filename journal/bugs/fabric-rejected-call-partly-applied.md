# A vectored write or an atomic of several words was rejected, yet applied in part

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** `fi_writev` and a 16-word `fi_atomic` that overran a region gave `FI_EACCES`, and had changed the 8
words that fitted. `fi_readv` filled part of its buffers.

**Cause.** The provider cut the call into operations that the target judged one by one, and gave the whole the first
error.

**Fix.** Such a call begins with checks that change nothing (empty puts or gets, or adds of 0) at both ends of each
remote segment. The parts follow behind a fence, so none is applied if a check is rejected. If a part is rejected all
the same, because the region was closed meanwhile, the entry says `FI_ECANCELED`: outcome unknown.
Checks made short vectored reads ten times slower, so one of up to 64 KiB is read into a copy instead, and handed over whole.

**Cost.** Calls of several segments or words cost two small operations for each remote segment, and a fence, so they do
not overlap earlier work on that peer. Plain calls are as they were.
On a busy machine, a stream of two-segment writes of 4 KiB, 64 deep, lost 20 to 40% of its rate.

**Test.** `Errors.ACallOfManyPartsThatIsRejectedHasChangedNothing` and
`.ACallOfManyPartsWhoseRegionIsClosedHalfWayIsNotSaidToBeRejected` in tests/libfabric/error_test.cpp, which fail without the fix.
