# A path that had become long was not found again after an outage of 1.3 s

**Status:** fixed in part: only for a lane that has been used since, and whose new round trip is over 100 ms and steady.

**Found by** independent testing of the core. Earlier releases have it too.

**How it showed.** Four endpoints worked at a round trip of 0.4 ms, and then for 5 s at 200 ms. They lost their connections in an outage of 1.3 s, and all got `peer_failed`. With 200 ms from the start none did.

**Cause.** Dials go by a lane's shortest round trip, which was never forgotten. So each was hung up before TCP could connect.

**Fix.** Eight samples in a row that are over 100 ms, and within a quarter of each other, replace that figure (`RttEstimator::follow_a_longer_path`). One shorter sample lowers it again.
Waits for a thread or for a lost packet are seldom so alike. None of the 12 then failed in three outages.

**Cost.** Eight bytes a lane. A steady queue of over 100 ms is taken for the path's length, so the last dials before a deadline leave earlier. A lane that has had no such samples since it became long, such as an idle fallback, is still taken for short.

**Test.** `ALaneThatHasBecomeLong.IsFoundWhenItComesBackInTime` in tests/protocol/recovery_test.cpp and `Rtt.LongWaitsDoNotMakeAPathLongUnlessTheyAreAllAlike` in tests/protocol/rtt_estimator_test.cpp, which fail without the fix.
