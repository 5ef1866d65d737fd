# A lane that comes back with time for a handshake is missed, the more so with many endpoints or a long path

**Status:** fixed. [With one descriptor](rationed-lanes-miss-a-short-outage.md) a lane may still need more.

**Found by** independent testing of the fixes to deadlines and descriptors.

**How it showed.** 400 busy endpoints had a round trip of 90 ms to one peer, and ample descriptors. All links went dark, and one was back after 1.56 s.
About 600 of 1,600 chances ended in `peer_failed` with 0.35 to 0.47 s left, and in other runs a few with 0.57 s. Promise 6 excuses two round trips, or 0.18 s.
With 20 endpoints none failed there. But some did at a round trip of 160 ms with 0.52 s left, and at 250 ms with 0.92 s.

**Cause.** A lane had one rival at a time, every 150 ms, and each was hung up for the next. On a long path the rest of the handshake did not fit in the 250 ms for which it was waited for.
And a node let only 500 rivals a second go to a silent port, but told the endpoints that it had held back nothing of what those found.

**Fix.** [Scouts](../../docs/internals/protocol.md#a-lane-that-comes-back) are dials that hold no place, so none displaces another. They close in on the last moment at which one can succeed. Endpoints share news of a port, and dial as soon as it is back.
A handshake is waited for as long as its lane's round trips need. With 400 endpoints at 90 ms, and a lane back 0.35 s before the cut was two seconds old, over 300 used to fail in each outage, and now none does.

**Cost.** A dead peer gets about three more dials on each lane, and six on one that has never been measured. It is still reported at 2 s. But on a path of over 60 ms that passes only handshakes,
`peer_failed` may come later than 2.25 s, by up to four round trips from the 2 s. No less will do: an answer comes two round trips after the target has spoken, and three after TCP has connected.
So a limit of 250 ms and a promise of two round trips cannot both hold on a long lane, which is [an open bug](handshakes-on-a-long-lane-put-off-failure.md).

**Test.** `ReturningLane.NeedsOnlyTwoRoundTrips` and `SoDoesAFallbackThatHasNeverBeenUsed` in tests/protocol/recovery_test.cpp fail without the fix. `OneOfACrowd.*` there, and `Rivals.*` in tests/protocol/silent_ports_test.cpp,
use calls that came with it. `LongLane.ADeadPeerIsReportedAtTwoSecondsExactly` guards the other side. The simulator's `eclipse` weather judges the two round trips, and catches the planted bug `no-last-dial`.
