# On a link of 2 Mbit/s or less with a deep queue, a living peer can be failed

**Status:** fixed in part: not for a machine whose packets are all dropped for two seconds. Work can still stand still, and rarely for so long that a live peer is failed.

**Found by** the simulator, whose rates were then [raised until it passed](../writes-that-expire.md). An independent model that audited the tests found that. On real sockets, 1 MiB failed after 13.8 s at 0.5 Mbit/s behind a queue of 160 kB.

**How it showed.** At 0.5 to 2 Mbit/s for each origin, with no fault, 136 of 600 seeds gave `peer_failed`, and in 72 the work stood still. Nearly all had a link of 1 Mbit/s or less.

**Cause.** The link's queue holds 128 KiB and up to 400 ms besides. At 0.5 Mbit/s that is over two seconds, and TCP's first windows on three lanes fill it before anything is known of the link.
After one lost packet the target has nothing to read until the copy has been through that queue. Its earlier reports stop too, since the acknowledgements of *its* TCP wait there. Only our own kernel sees that bytes are still arriving.

**Fix.** When the two seconds are over, the origin asks TCP. If a connection's round trip is 400 ms above the least, they count from the last acknowledgement on any connection that is up. A full receive window does not count.

| | Live peers failed |
|---|---|
| Before | 135 of 600 |
| Each connection's own round trip and acknowledgements | 9 of 3,000 |
| Any connection's, since idle ones share the queue and have not measured it | 7 of 6,000, none of them with one machine on the link |

The real transfer above then took 19.4 s, and succeeded (one run each).

[Built later](../a-budget-for-repeats.md#the-first-window), but not then: a first window so small that the queue stays short. The handshake does not show a link's rate, so every cold handoff would pay round trips for it. Nor adding the round trip to the two seconds, which would report a dead host late.

**Cost.** Behind such a queue, a process that is stopped is reported only once its kernel has taken what was sent: after 8.7 s in that scene, where it was 1.9. At 10 Mbit/s, with a queue of 120 ms, nothing changed.

**What is left.** Where another machine keeps the queue full, all of an origin's packets can be dropped for two seconds, and nothing tells that from an outage. An endpoint that has no connection up has no such evidence either.
Work stands still for over four times the queue's length in one seed of 21. Both need senders that keep the queue short, as by grants from the receiver.

A standstill ends its seed, so the table misses what follows one. An independent model that read the changed tests let them go on, for 12,000 seeds: 20 failed a peer beside another machine, and two (499 and 991) with one machine alone.
In 499 the target read bytes for 30 s that moved nothing, while its origin dialled about 11 times a second, until the limit on progress failed it. No test has this.

**Test.** `sim.NoPeerFailsOnALinkThatCreeps`, and `ADeepQueue.*` in tests/protocol. In `creep` weather alone, the checkers count TCP's acknowledgements as answers, and allow one retransmission through the full queue.
