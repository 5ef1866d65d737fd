# When a long split heals, its backlog can overload a link

**Status:** fixed in part: [admission](../admission-windows.md) drains the backlog at 80% of a link. On a nearly full link, some endpoints that met the split still fail in it.

**Found by** [a fleet on 64 machines](../a-fleet-of-4096.md#on-separate-machines), where 394 trains failed that had met less than two seconds of a split.

**How it shows.** Up to two seconds' worth of cold endpoints connect at once. The queue that they make lengthens each of their four round trips, so those with little time left get `peer_failed`.
If it grows past about 300 ms, new endpoints cannot tell it from another outage. Each then dials some 60 times, and that keeps the queue full.

**Fix, and what was tried.** See [when a split heals](../when-a-split-heals.md).

**What is left.** A node holds nothing until answers are late, which is only after the heal. First contacts get [up to a second more](../what-a-full-queue-is.md) to pass the first queue. That is enough at 40% of a link, but not at 90%, nor for one whose node has yet to see the queue.

**Test.** `ASplitThatHeals.*` in tests/protocol/bottleneck_test.cpp. Its `KnownIssue` case shows what is left.
