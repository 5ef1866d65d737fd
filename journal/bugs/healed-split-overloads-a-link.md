# When a long split heals, its backlog can overload a link

**Status:** fixed. [Admission](../admission-windows.md) drains the backlog, and [the watch](../the-new-search.md) keeps its peers from failing.

**Found by** [a fleet on 64 machines](../a-fleet-of-4096.md#on-separate-machines), where 394 trains failed that had met less than two seconds of a split.

**How it shows.** Up to two seconds' worth of cold endpoints connect at once. The queue that they make lengthens each of their four round trips, so those with little time left get `peer_failed`.
If it grows past about 300 ms, new endpoints cannot tell it from another outage. Each then dials some 60 times, and that keeps the queue full.

**Fix, and what was tried.** See [when a split heals](../when-a-split-heals.md).

**What is left.** Work that has less time left at the heal than the backlog's queue takes can still fail: one endpoint of 100, at 90% of a link.

**Test.** `ASplitThatHeals.*` in tests/protocol/bottleneck_test.cpp.
