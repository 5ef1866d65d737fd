# Deadlines on a busy node

**Problem.** [The history check](08-the-history-check.md) kept breaking the *timing* of promises 5, 6 and 7 under TSan, and
once in a soak: `peer_failed` up to a second late, sometimes early, and probes between healthy nodes that took over 500 ms. We had
blamed other work on the machine, and had adjusted three times which late timers excuse a peer. Each change traded
late failures for early ones.

**How we found out.** It failed with the machine to itself too. So we logged every run of every task: how long it had waited,
how long it took, and its CPU time. The nodes were not starved at all. They were busy, and in the wrong order.

| The node with one I/O thread, under TSan; ms | Before | With an urgent line and short turns |
|---|---|---|
| An endpoint's timer waits, p90 / p99 | 24 / 115 | 1 / 18 |
| A listener waits | 61 / 145 | 7 / 46 |
| A large read's turn, p99 | 26 | 12 |

A handshake is eight such waits. After an outage, handshakes and timers stood in the line of small work, which has an eighth of
the time; worse, its credit was capped at 1 ms however long the bulk run before it had been. The late timers then looked like
starvation, and put the deadline off.

**What changed.**

1. *A third line* for listeners, handshakes, and the timers of endpoints that have had no answer for 100 ms. It may have
   half the time. A dial is urgent only if no lane of its endpoint has been heard from lately.
2. *No long runs.* A turn ends after a millisecond. Held operations are applied a mebibyte at a time, and submissions are taken in by the
   page, which also spares an issuing call the copying of a growing queue.
3. *Busy is not starved.* A thread notes its CPU time every 5 ms, and what it spent computing is taken off a late timer's excuse.

A first version of 3 used the thread's share of the CPU over the last 10 ms. It was never committed: after a pause, a node with
500 timers due would have reached most of them with a share of 1, and blamed its peers. The log gives a lower bound instead.

**What was not ours.** Runs of 0.5 to 2.5 s remained, in one run of four. We guessed the heap of held operations, and bounded it, which
was right for other reasons. A profile of those moments showed only TSan: `ReportRace` and `RestoreStack`, over and over, for
a race that it never reported. Clang 14's run-time does that after resetting its shadow memory. With Clang 16's there were none in 18 runs, so
the `tsan` preset uses it.

**Result.** The test was not changed. Worst cases in ms, from the checker's own reckoning, with 1.6 times the test's load under TSan and two
runs at once on 16 cores:

| | Allowed | Before, at the test's own load, alone | After: median of 18 runs | Worst |
|---|---|---|---|---|
| `peer_failed` is late by | 300 | 411 | 58 | 324 |
| A probe between healthy nodes | 500 | over 500 | 149 | 180 |
| Meeting a restarted peer | 650 | over 650 | 188 | 487 |

One of those 18 was over a limit. What is left of the lateness is an answer that reached the socket before the outage and was read
during it, behind other bulk work: the two seconds count from when the origin saw progress, not from when the kernel did.

[The storm of dials](a-storm-of-dials.md), which needs the excuse, is as it was: all 25,440 handoffs, 85,000 dials and no false failure, twice.

**Too much was urgent, at first** (ee24bea, which the figures above are from): every endpoint's task, a connection's first eight runs, and any small work after 20 ms of
quiet. In the outward `storm` 500 endpoints then took their half, bulk p99 went from 2.6 ms to 50, and the fences halved. Each of the three had a
part in it. With the line narrowed (afbf64b), six more runs at 1.6 times the load had worst cases of 83, 268 and 211 ms.

Later, with four such runs at once at 1.3 times the load and other work beside them, 28 runs had one failure, by 2 ms; on 16 cores, 2 runs of 4 failed, by more. Backing off
less from dials when the lag is our own work did not help (8 runs each way). So on a node that is saturated *and* slowed tenfold the allowances can still be exceeded.

**One more way to be late** is not ours to fix. In a soak, a stopped target's *kernel* seems to have retransmitted an answer that had been lost just before the stop: the deadline
moved by 166 ms, which is TCP's 200 ms from that loss. A second loss would make it up to 600 ms from the first, and may be what the earlier soak's 2,470 ms were. The promise counts from the last
answer, so it is kept; the checker counts from the stop.

**Narrowing the line brought back the storm of dials,** and we did not run that case again until the last measurements did: three of five rounds of `idle` failed. A node backs
off from dialling by how late its timer is. A new endpoint's timer now stood in the short line of small work, and was on time, while the handshakes queued in the urgent one.
The timer has to stand where they do, so an endpoint with no lane up is urgent too (c7ccc61). With 160 nodes on four cores, several such runs at once:

| | Handoffs done, of 25,440 | False peer failures |
|---|---|---|
| Before any urgent line | 25,289 to 25,440 | 80, 26, 2, 0 |
| Narrowed | 5,974 and 22,943 | 190, 206 |
| ...and no timer ever urgent | 841 | 4,347 |
| **...and urgent with no lane up** | 25,324 to 25,440 | 0, 6, 62 |

So it is as it was, and no better. At 512 nodes one round of five still failed, on a host that was short of cores. That is open.
