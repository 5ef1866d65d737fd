# On a saturated node `peer_failed` took over 4 s

**Status:** fixed in part: for the endpoints of one peer, in [two steps](../dialling-on-a-saturated-node.md). It can still be late on shared cores.

**Found by** independent testing of the core under overload.

**How it showed.** One I/O thread kept 2,000 endpoints busy, and all lanes went dark. Work from before the outage failed up to 4.6 s after the last packet. So did that of a lone endpoint to another peer, beside that load.

**Cause.** An endpoint does not hold its own waits for the thread against its peer: to read the last answer, and to ask the next question. Those were of up to 5 s. The probes of overdue endpoints left the small line a fifth of the time,
and an endpoint that was waiting there could not run to find that it was overdue too.

**Fix.** The thread moves an endpoint's tasks to the overdue line when they have waited 100 ms (400 ms among bulk work). There, one endpoint of each peer goes ahead of the rest, so its clock is nearly true.
When an endpoint has failed by its own clock, and nothing has arrived from that peer on any connection meanwhile, a chore fails all whose work has waited as long. No endpoint's own clock has changed.
The last of the 2,000 now fails after 2.1 to 2.2 s, and the lone one after 2.0 to 2.1 s. An outage of 1.5 s still fails none.

To count from the arrival of an endpoint's own last answer had been tried, and failed living peers. Sharing the verdict alone left 2.5 to 3.2 s, and did nothing for the lone endpoint.

**Cost.** A reading of the clock when a call finds its endpoint's queue empty, and a `getsockopt` after a read if the peer was last heard over 5 ms before.
Under such overload a caller may be told of a success, which had long been waiting to be read, and of the failure less than 2 s later.
Nothing is shared while descriptors are rationed. Thousands of *different* busy peers on one thread have not been measured.

**What the first step left.** The first reproducer was run again on 0.2.2, beside other loads. The last failure came after 2.35 to 3.08 s in nine runs of eleven, and with 0.2.1 after 2.39 to 3.59 s in five of eight, not counting the thread's waits for a core.
On a machine with twice as much work as cores, the median failure comes after 2.2 to 2.3 s in most outages, and the last after 2.3 to 4.3 s. A guess was that the chore passes over endpoints whose own timer or intake waits in line.
Letting it do both for them changed nothing (the last after 2.5 to 4.3 s in nine outages, against 2.5 to 3.9 s in six with 0.2.2), and was not kept. The next suspect is an old answer that waits unread, which bars the verdict.
A few endpoints also failed under 1.5 s into an outage, with 0.2.2 too. After the second step the last failure came within 2.11 s in five runs of five, three of them on three shared cores.

**Test.** `SaturationTimed.*` in tests/node/saturation_test.cpp, which fail without the promotion and the chore. `APeerBoard.*` in tests/node/peer_board_test.cpp has the cases in which no verdict may be shared.

**In 0.4.** tests/known/saturated-node-reports-failure-late showed in 1 run of 6, at 2.35 s, beside a build on the same four cores. So it is not required. [The old scenes](../requiring-the-old-scenes.md) has the method.
