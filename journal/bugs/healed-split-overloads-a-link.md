# When a long split heals, its backlog can overload a link

**Status:** fixed in part: [one dial schedule](../one-dial-schedule.md) recovers from about twice the load again.

**Found by** [a fleet on 64 machines](../a-fleet-of-4096.md#on-separate-machines), where 394 trains failed that had met less than two seconds of a split.

**How it shows.** Up to two seconds' worth of cold endpoints connect at once. The queue that they make lengthens each of their four round trips, so those with little time left get `peer_failed`.
If it grows past about 300 ms, new endpoints cannot tell it from another outage. Each then dials some 60 times, and that keeps the queue full.

**Fix, and what was tried.** See [when a split heals](../when-a-split-heals.md).

**What is left.** On sockets, with a queue of 200 ms that drops what does not fit, a cold cluster recovers from a split of 3 s at 40% of its links' packets, and not at 52%.
Once a fifth of the packets are lost, nearly every handshake stalls. Its endpoint cannot tell that from a dead lane, and must try the others once. With TCP's retransmissions that makes 32 packets a handoff, where 13 are usual.
Leaving that round out would fail a peer whose other lanes work. A search that endpoints share would not help either, since here each has a peer of its own.

The model's queue drops nothing. It drains at 50%, and not at 60%; it did at 70% while [the last dials were left out](far-peer-shortens-near-peers-deadline.md). From 20%, some endpoints that met the end of the split fail in its backlog.

**Test.** `ASplitThatHeals.*` in tests/protocol/bottleneck_test.cpp. Its `KnownIssue` cases show what is left.
