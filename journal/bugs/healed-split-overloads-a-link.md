# When a long split heals, its backlog can overload a link

**Status:** fixed in part: [admission](../admission-windows.md) drains the backlog at 80% of a link. Some endpoints that met the split still fail in it.

**Found by** [a fleet on 64 machines](../a-fleet-of-4096.md#on-separate-machines), where 394 trains failed that had met less than two seconds of a split.

**How it shows.** Up to two seconds' worth of cold endpoints connect at once. The queue that they make lengthens each of their four round trips, so those with little time left get `peer_failed`.
If it grows past about 300 ms, new endpoints cannot tell it from another outage. Each then dials some 60 times, and that keeps the queue full.

**Fix, and what was tried.** See [when a split heals](../when-a-split-heals.md).

**What is left.** A node holds nothing until answers are late, which is only after the heal. Endpoints that have little of their two seconds left by then fail in the first queue.

**Test.** `ASplitThatHeals.*` in tests/protocol/bottleneck_test.cpp. Its `KnownIssue` cases show what is left.
