# `fi_cntr_seterr` wiped a failure that the application had never seen

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** With counters and no queue, a write failed just before `fi_cntr_seterr(0)`. No call ever told of it,
and `fi_enable` let later signals through.

**Cause.** The call took in what had completed, and then overwrote the count.

**Fix.** If the counter is the only witness, failures that neither `fi_cntr_readerr` nor `fi_cntr_wait` has told of
count as after the change.
An endpoint with no queue, and a counter for only one of reads and writes, told nobody of the other kind's failures. They
now count as errors on the counter that it has.

**Test.** `ErrorsWithoutAQueue.AFailureThatHasNoCounterOfItsOwnGoesToTheOther`, and
`ErrorsWithoutAQueue.ClearingTheCounterDoesNotWipeAnErrorThatNobodyHasSeen` in tests/libfabric/error_test.cpp,
which fails without the fix.
