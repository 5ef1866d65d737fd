# On a long lane that passes only handshakes, `peer_failed` comes later than is promised

**Status:** open. No fix is possible with the present handshake.

**Found by** a review of the promises. [An earlier fix](paced-rivals-miss-a-returning-lane.md) had caused it, and had widened promise 6 to match. The promise says 250 ms again.

**How it shows.** A path has a round trip of over 60 ms, and passes handshakes but no work. `peer_failed` comes up to four round trips after the 2 s, where 250 ms are promised. A dead or unreachable peer is reported on time.

**Cause.** A lane that comes back two round trips before the deadline must be used. Its first answer comes two round trips after the target has spoken, and three after TCP has connected.
Until then it cannot be told from a lane that passes only handshakes. So on a long lane, either a living peer is failed early or this one is reported late.

**What was tried.** A limit of 250 ms, which is what there was before. It failed living peers that had come back with 0.52 s left at a round trip of 160 ms, and 0.92 s at 250 ms. That is worse.
A cure would be a handshake that carries the first work, which is a new wire version.

**Test.** `LongLane.KnownIssueOnALongerOneTheyPutItOffByMoreThanIsPromised` in tests/protocol/recovery_test.cpp, which also holds it to four round trips. So does the simulator's deadline checker.

**With the watch.** This is what is left where no datagram passes. Where they do, such a path answers them, and counts as one that passes only probes.
