# Real round trips

*Partly overtaken: lulls came to follow from [estimates](estimates-and-hedges.md), and then gave way to [one rule for a late lane](one-rule-for-a-late-lane.md).*

**Problem.** The timers were tuned on loopback, where a round trip is always about as short as the shortest. Between 16 virtual
machines, with plain sockets at 78 blocks a second each, it was 1 to 3 ms when idle and 18 to 93 ms at p99. The first section
is from four network namespaces behind a delay line with a round trip of 2 ms, one run each. The others are from such machines, whose
network is tunnelled and varies; [scale.md](older-figures/scale.md#separate-machines) has the final figures.

## When is a quiet lane silent?

TCP leaves a sound lane quiet for a round trip whenever its window is used up, and queues stretch that. The origin allowed
0.7 ms and the *shortest* round trip. Bytes reissued with no fault:

| Allowance, besides 0.7 ms | Deep queues | Jitter of 1 ms | Hiccups of 10 ms |
|---|---|---|---|
| The shortest round trip | 0.25% | 0.18% | 0.43% |
| Four of them | 0.07% | 0.03% | 0.29% |
| **What the probe took, up to eight of them** | 0.00% | 0.02% | 0.27% |
| What the probe took | 0.00% | 0.04% | 0.27% |

The third was chosen. It has no state, costs nothing while a long path is calm, and on loopback is bounded by eight very short
round trips. Learning from accusations that proved false was rejected: a stall that ends looks just the same, so a
flapping lane would teach the origin to wait. What remains under hiccups is the feature at work.

## Lulls

On the machines that rule still reissued 1.3 to 2.5% of the payload with no fault, and half of it was staged. **We had taken
these for two problems**, and left staging alone: parking for 10 ms in place of 1 still staged 37%, and 100 ms would be added to
every stall.

A log of each silence showed one cause. **We expected slow probes**, cut short by the bound of eight round trips. But the probe
was typically back in 3 ms, while the accused lane had delivered nothing for 17 ms, and answered 15 ms later. Connections on this
network do stop, one at a time, for as long as several blocks take. The target staged through each such stop, and the origin reissued.

No single gap tells such a lull from a stall. The path does: on a calm one the floor moves within about a round trip, and here it took
7.7 ms against 1.6. So the origin waits for a multiple of that excess, and names it in every bundle, so that the target parks for as long and the
two waits run together. Waits in which a lane lost its work are not counted, so a flapping lane teaches it nothing.

| The multiple | Reissued | Staged | With port faults: p50 of the trains that met one, over that of all, ms |
|---|---|---|---|
| 0, as before | 1.4 to 1.9% | 52% | 9, 9, 25, 25 |
| **3** | 0.4 to 0.6% | 11% | 20, 21, 23, 30 |
| 6 | 0.2 to 0.4% | 5% | 20, 26, 30, 34 |
| 10 | 0.1% | 5% | |

Six was the first choice, until the last column was measured. It is noisy: the last two figures for 0 and for 3 are from a slower hour.
**This is a trade**: on a congested path a real fault now costs more. On a short or calm one it does not, since lulls under 5 ms count as none. Eight blocks through a 50 ms stall took 8.6 ms
before and after on loopback, and 17.6 and 18.2 ms through the 2 ms relay (multiple 6; medians of 32 runs on those machines, whose quartiles are
2 and 4 ms apart).

The 1.4% once seen through that relay came from a busy machine. `scenario trains --seconds 1 --rtt-us 2000` reissued 0.17% before
and 0.10% after on 16 cores, but 2.4% and 1.6% on six (multiple 6, medians of eight and five runs, beside other work). Starved of cores, the relay really stalls lanes.

The log also showed a shortest round trip of 7 µs through the relay. A write was timed when it returned, and a thread that then lost its core
found the answer waiting. That endpoint kept the smallest window for good. Round trips are now timed from before the write.

## Twice the CPU

Microseconds for each 2 MiB handoff, at both ends. Runs of 14 s, two each except the second row; the multiple was 6.

| | In all | I/O threads | The benchmark's threads |
|---|---|---|---|
| Plain sockets | 920 | | |
| Stile, before lulls | 2,010 | 1,510 | 500 |
| Stile | 1,750 | 1,240 | 510 |
| ...with one lane | 1,670 | 1,150 | 520 |
| ...with rings so large that no slot is returned | 1,690 | 1,200 | 490 |
| ...with blocks stamped, not filled and checked | 1,420 | 1,250 | 160 |
| Plain sockets, the same | 760 | | |

So of the 1,090 µs between the first two rows:

- **About 390 are the benchmark's.** Filling and checking cost plain sockets 160 µs, in the threads that write and read. Over Stile each
  block is checked twice, to catch late writes, every step is handed to another thread, and slots are returned.
- **270 were staging and reissues**, which that multiple removed. The final one leaves a little of them.
- **90 are for three lanes** that share one interface.
- **The other 340 or so are the price of an event loop.** Bytes come a packet or two at a time, and both programs wake for each. A blocked
  `recv` stays in the kernel; Stile returns from `epoll_wait`, reads, and arms the socket again. It makes 25, 33 and 22 of those calls
  a handoff. `perf` shows no hot spot there, only a long tail; we suppose that the tunnel leaves the caches cold.

**We guessed wrong** that it was timers and probes: there were 4.8 and 0.9 of them a handoff, and more than half of the timers only
give buffers back. The machines as a whole, tunnels included, took about six times the CPU of these processes.

| Also tried | CPU | |
|---|---|---|
| `SO_RCVLOWAT` for the rest of a bundle | −8% | Not kept; see below |
| Timers for giving buffers back rounded to 250 ms | −2% | Not kept: near the noise |
| One I/O thread; two | −5%; 0% | One run each, before lulls |
| BBR; a `TCP_NOTSENT_LOWAT` of 128 KiB | +7%; +7% | The same |
| Lending everything (commit d1f6a2d) | +15% | Targets also refused 56 connections, probably for seals that needless reissues broke |

`SO_RCVLOWAT` nearly halves the wakeups. But bytes that wait below the mark make a stalled lane look busy, and a mark that is too high
stops a sound one: our trial forgot the sealed bytes already buffered, and p99.9 went from 0.3 s to 1 s. Making it safe takes a timer for
each bundle and delays every reissue, to save about 1% of these machines' CPU. On loopback it [had gained nothing](04-sending-ahead.md#equal-shares).

## Runs at earlier commits

The load and the columns are those of [scale.md](older-figures/scale.md#separate-machines). Here Stile is commit 9588bdc, and "before" is 1825371,
which did not wait out lulls.

| No fault, three times in turn | Done | p50 | p99 | p99.9 | CPU | Reissued | Staged | Peer failures |
|---|---|---|---|---|---|---|---|---|
| Plain sockets | all | 64 | 321 | 573 | 24.6 | | | |
| | all | 72 | 363 | 574 | 25.6 | | | |
| | all | 67 | 355 | 552 | 25.2 | | | |
| Stile, before | all | 61 | 303 | 406 | 55.6 | 1.4% | 52% | 0 |
| | all | 61 | 281 | 472 | 55.3 | 1.4% | 52% | 0 |
| | all | 60 | 378 | 557 | 55.5 | 1.5% | 51% | 0 |
| Stile | all | 66 | 324 | 444 | 50.7 | 0.5% | 12% | 0 |
| | all | 61 | 282 | 416 | 49.5 | 0.4% | 11% | 0 |
| | all | 65 | 421 | 920 | 51.5 | 0.5% | 11% | 0 |

| With faults or delay | Done | p50 | p99 | p99.9 | CPU | Reissued | Staged | Peer failures |
|---|---|---|---|---|---|---|---|---|
| Three port faults a second, before | all | 66 | 461 | 869 | 57.6 | 2.8% | 50% | 0 |
| ...again | all | 69 | 360 | 604 | 60.2 | 2.7% | 49% | 0 |
| Three port faults a second | all | 70 | 331 | 527 | 54.2 | 2.0% | 12% | 0 |
| ...again | all | 80 | 650 | 1,424 | 56.8 | 1.9% | 13% | 0 |
| `outages`: a process paused for 1 s, another dead for 3 s | 24,564 | 80 | 1,786 | – | 58.0 | 0.6% | 14% | 15 |
| A round trip of 20 ms between the halves: plain sockets | all | 170 | 566 | 803 | 27.8 | | | |
| ...Stile, before | all | 138 | 635 | 946 | 60.3 | 1.0% | 53% | 0 |
| ...Stile | all | 140 | 654 | 1,127 | 58.1 | 0.5% | 32% | 0 |
| Split in halves for 1.2 s | all | 95 | 2,009 | 2,590 | 64.4 | 0.9% | 13% | 0 |
| Split in halves for 3 s | 23,645 | 128 | – | – | 72.0 | 0.7% | 14% | 193 |
| A machine paused for 1 s, another's power cut (15 report) | 22,992 | 91 | – | – | 57.1 | 0.4% | 13% | 59 |

The median train that met a port fault took 93 and 110 ms, against 91 and 94 before. The machines grew slower during the second table:
a quarter of an hour earlier, its delayed run of plain sockets had taken 23.4 s of CPU, with a p50 of 150 ms.

Commit a3a89bd was measured on other machines, where plain sockets had a p50 of 48 ms and not 67. So 9588bdc was run there too:

| No fault | Done | p50 | p99 | p99.9 | CPU | Reissued | Staged | Peer failures |
|---|---|---|---|---|---|---|---|---|
| a3a89bd | all | 45 | 226 | 461 | 45.0 | 0.3% | 12% | 0 |
| | all | 44 | 215 | 372 | 43.8 | 0.4% | 13% | 0 |
| | all | 42 | 234 | 417 | 44.2 | 0.4% | 11% | 0 |
| 9588bdc | all | 46 | 207 | 321 | 45.5 | 0.5% | 10% | 0 |
| | all | 44 | 177 | 327 | 44.0 | 0.4% | 11% | 0 |
| | all | 44 | 205 | 319 | 44.7 | 0.4% | 11% | 0 |

The newer commit has the longer tail in every run. But all its runs came first, and in three of its later ones, with faults, it too staged only 9 or 10%.
It would take more runs, in turn, to tell a regression from drift.
