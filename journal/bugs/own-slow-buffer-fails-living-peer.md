# With one working lane, a slow page of the origin's own buffer gave `peer_failed` from a sound peer

**Status:** fixed. It came with [the stand-ins for blocked threads](slow-page-fails-other-peers.md), and was never released.

**Found by** two independent tests of the core.

**How it showed.** The nodes had one lane, or the fabric was cut. One page of a get's destination, or of a block's source, took 4 s to fault in. The endpoint failed after two.

**Cause.** The timer used to wait behind the blocked thread, and its lateness was excused as a stop. A stand-in now runs it on time, while the only connection can neither probe nor read.

**Fix.** The timer notes a connection that is in one write or copy of the caller's buffer. Each whole second of that does not count towards the two seconds (`Origin::take_time_in_a_buffer`). It does towards the thirty.
A shorter wait leaves time to ask. At first the second was dropped if the timer that found it was itself late, and only that lateness was excused. Now the longer of the two is.

**Cost.** Eight bytes a connection. A peer that dies during such a page is found up to two seconds after the page has come, as in the last release.

**Test.** `ASlowPageOnTheOnlyLane.ThatAGetFillsIsNotHeldAgainstThePeer` in tests/faults/slow_page_test.cpp, which fails without the fix.
`TimeInTheCallersBuffer.IsNotHeldAgainstThePeerThoughTheTimerIsLateToo` in tests/protocol/peer_clock_test.cpp has the late timer.
