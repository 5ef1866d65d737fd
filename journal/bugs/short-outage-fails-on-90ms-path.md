# With a round trip of 90 ms, an outage of 1.6 s failed most endpoints of an idle node

**Status:** fixed.

**Found by** independent testing of the core over long paths.

**How it showed.** More than half of the endpoints got `peer_failed`, four or five round trips after all their lanes were back.

**Cause.** Rivals were dialled four round trips apart, even just before the deadline, and each needed four more to bring an answer. The endpoint failed in the middle of a handshake in which the peer had spoken.

**Fix.** A handshake in which the target has spoken is finished, and [one dial leaves as late as can still succeed](paced-rivals-miss-a-returning-lane.md).

**What cannot be fixed.** A lane that comes back too late for the target to speak cannot be told from a dead one. Promise 6 says how late that is: two round trips. It used to need eight.

**Cost.** On a path of 90 ms that passes only handshakes, `peer_failed` may take 2.25 s, or 2.36 s if that path has only just come back.

**Test.** `LongLane.AnOutageIsOutlivedIfItLeavesTimeForADialAndTwoRoundTrips` and `ReturningLane.NeedsOnlyTwoRoundTrips` in tests/protocol/recovery_test.cpp, which fail without the fix.
`HandshakesThatLeadToNothingPutTheDeadlineOffOnlyALittle` guards the other side.
