# A lane that comes back with time for a handshake is missed, the more so with many endpoints or a long path

**Status:** open.

**Found by** independent testing of the fixes to deadlines and descriptors.

**How it showed.** 400 busy endpoints had a round trip of 90 ms to one peer, and ample descriptors. All links went dark, and one was back after 1.56 s.
About 600 of 1,600 chances ended in `peer_failed` with 0.35 to 0.47 s left, and in other runs a few with 0.57 s. Promise 6 excuses two round trips, or 0.18 s.
With 20 endpoints none failed there. But some did at a round trip of 160 ms with 0.52 s left, and at 250 ms with 0.92 s.

**Cause.** Three things add to the handshake. They are from reading, and the last has not been confirmed.

- A silent lane is dialled only every 150 ms, so even one endpoint needs up to 170 ms more than is promised.
- Above a round trip of 120 ms, the rest of the handshake no longer fits in the 250 ms for which it is waited for, and dials are further apart. A lane needs five and a half round trips.
- `RivalPace` admits 500 rivals a second to a port, which is 75 endpoints' worth. It is lifted only when the port has spoken, and a rival that was held back
  is not woken then (`OutboundConnection::is_held_back`). So the other endpoints need up to 150 ms and four round trips.

**Fix.** None has been tried yet. For the last, the pace could be lifted when TCP connects, and the rivals that were held back woken.
For a while promise 6 itself allowed the 170 ms. That is Stile's own interval and no limit of the network, so it was taken out.

**Test.** tests/known/paced-rivals-miss-a-returning-lane, which is expected to fail. It counts only failures with over 170 ms and two round trips left,
so it shows the last cause. tests/known/returning-lane-needs-more-than-a-handshake, also expected to fail, has 20 endpoints on a long path, for the first two.
