# When a long split heals, its backlog can overload a link

**Status:** fixed in part: a link now takes about twice the load before it happens.

**Found by** [a fleet on 64 machines](../a-fleet-of-4096.md#on-separate-machines), where 394 trains failed that had met less than two seconds of a split.

**How it shows.** Up to two seconds' worth of cold endpoints connect at once. The queue that they make lengthens each of their four round trips, so those with little time left get `peer_failed`.
If it grows past about 300 ms, new endpoints cannot tell it from another outage. Each then dials some 60 times, and that keeps the queue full.

**Fix, and what was tried.** See [when a split heals](../when-a-split-heals.md).

**What is left.** In the model, after a split of 3 s, the first endpoint fails on a link that is usually 20% busy, and the queue stays full from 25%. After one of 1.5 s, none fails at 35%, and it stays full from 40%.
A cure would let those near their deadline go first, which makes the others' recovery slower.

**Test.** `ASplitThatHeals.*` in tests/protocol/bottleneck_test.cpp. Its `KnownIssue` case shows what is left.
