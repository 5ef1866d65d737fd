# With a round trip of 90 ms, an outage of 1.6 s failed most endpoints of an idle node

**Status:** fixed in part: a lane that comes back still [needs more than a handshake](paced-rivals-miss-a-returning-lane.md).

**Found by** independent testing of the core over long paths.

**How it showed.** More than half of the endpoints got `peer_failed`, four or five round trips after all their lanes were back.

**Cause.** Rivals were dialled four round trips apart, even just before the deadline, and each needed four more to bring an answer. The endpoint failed in the middle of a handshake in which the peer had spoken.

**Fix.** Near the deadline a rival that TCP has not connected is [replaced after 150 ms](k23-long-lane-never-replaced.md). A handshake in which the target has spoken is waited for, up to 250 ms beyond the deadline.

**What cannot be fixed.** A lane that comes back too late for any packet to return cannot be told from a dead one. Promise 6 now says how late that is: two round trips.
With a few endpoints on this path, a lane now needs 170 ms more than that. It used to need eight round trips in all.

**Cost.** On a long path that passes only handshakes, `peer_failed` may take 2.25 s.

**Test.** `LongLane.AnOutageIsOutlivedIfItLeavesTimeForADialAndTwoRoundTrips` in tests/protocol/recovery_test.cpp, which fails without the fix.
`HandshakesThatLeadToNothingPutTheDeadlineOffOnlyALittle` guards the other side.
