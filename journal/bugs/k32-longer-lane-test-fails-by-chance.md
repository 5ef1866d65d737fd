# The tests of a lane that becomes 20 ms longer failed by chance on a busy machine

**Status:** fixed. The tests were wrong.

**Found by** the gate, about one run in 24 under TSan. A wait of a minute for a lane to be called slow had been seen once, and never explained.

**How it showed.** With ten copies under TSan on five cores, 7 runs of 60 failed: the lane kept 14 to 23% of the work, or was never called slow. With four copies none of 32 did.

**Cause.** On such a machine the round trips of sound lanes, with their waits for a thread, were 30 to 50 ms, and the longer lane's were 40 to 65. It was not slow.
`Striper::detour` rightly ignores what is small beside the wait for a thread.

**Fix.** The test first times a block on sound lanes, and lengthens the lane by twice that if it is more than 20 ms. Its limits are as they were, and so is the test on a quiet machine.
The lane is never more than 40 ms longer, or 80 under a sanitizer: with no bound, a Stile that became slower would have eased its own test.
Under a load at which 7 runs of 32 had failed, 88 of 88 passed.

**Test.** `SlowLaneRateTimed.*/Longer20ms` in tests/pushback/slow_lane_test.cpp.
