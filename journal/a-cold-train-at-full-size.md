# A cold train at full size

## The question

One machine has no network, and the cores for an eighth of the main job. The smallest cluster that runs all of it is 128 machines of 8 cores.

**With 4,096 nodes at 80,000 trains a second, how far is a cold train from [the fair limit](a-fair-limit-for-the-fleet.md), before and after the watch and the shorter first contact? Do slow machines still jam, and does any train fail for a living peer, also after a split and a restart?**

The scripts are first tried on three machines.

## Where the time goes

Each run offers 1.2 million trains of four 4 KiB handoffs in 15 s. So the least that a run can take is 15 s and two round trips, and the limit for a train is bare TCP in the same harness. Stile has a key and port faults, and the limit has neither.
0.4.0 is its library, linked with today's harness. Each figure is one run, and only those of one cluster compare. No block, counter or fetched value was wrong in any.

**The second cluster,** with commit 94dd07ad. The three ran in turn, twice.

| | The limit | 0.4.0 | Now |
|---|---|---|---|
| Half of the machines have finished, s | 15.01, 15.02 | 16.93, 16.97 | 15.21, 15.21 |
| 90% | 15.04, 15.04 | 17.00, 19.07 | 15.26, 15.48 |
| The last | 15.05, 15.07 | Cut off at 25 | 15.34, 17.57 |
| A train, ms: the median | 3.3, 3.8 | 16.1, 18.9 | 7.4, 12.3 |
| p90 | 28.7, 15.6 | 193, 176 | 33.8, 88.1 |
| p99 | 1,016, 111 | Failed | 193, 1,081 |
| Trains that failed or never ended | 0, 0 | 32,367, 34,539 | 0, 0 |
| Cores up to the 90%, %: computing | 1, 1 | 5, 5 | 5, 5 |
| In the kernel, with sending and the tunnels | 10, 10 | 18, 16 | 14, 14 |
| Withheld by the host | 7, 10 | 16, 17 | 13, 21 |
| Idle. None waited for a disk | 82, 79 | 61, 62 | 68, 60 |
| CPU time for a train, ms: the ranks' | 0.269, 0.287 | 2.15, 2.19 | 1.16, 1.34 |
| The whole machine's | 1.44, 1.47 | 3.34, 3.47 | 2.35, 2.45 |
| Dials for a train | 0.95, 0.97 | 2.45, 2.53 | 0.97, 0.97 |
| TCP segments, the tunnels' own included | 33.5, 34.1 | 75.8, 77.7 | 44.7, 45.3 |
| Packets into the card | 6.1, 5.8 | 18.7, 19.7 | 8.0, 8.3 |
| Datagrams | 0 | 0.94, 0.94 | 0.14, 0.51 |
| Context switches | 3.8, 4.0 | 24.8, 25.0 | 11.1, 12.0 |

In the limit's first run, machines began up to 1.8 s late, which spoils its p90 and p99. What the idle cores waited for was not measured.

**The last machines were slower ones,** with no more work than the others. Their hosts withheld 45 to 73% of their cores. In 0.4.0 two or three collapsed, with 7 to 15 dials a train. Now the worst, with 68% withheld, made 1.2 dials and failed nothing, but its median train took 4.3 s.

| Beside the limit | 0.4.0 | Now | Target |
|---|---|---|---|
| The ranks' CPU time | 8.0, 7.6 | 4.3, 4.7 | 2: missed |
| Segments | 2.3, 2.3 | 1.33, 1.33 | 1.4: met |
| Median | 4.9, 5.0 | 2.2, 3.2 | 2: missed |
| p99, against the limit's sound run | Failed | 1.7, 9.7 | 2: missed in one run |
| Failures for living peers | 2.7, 2.9% | None | None: met here, and not on the first cluster |

At half the rate the medians were 3.4, 10.2 and 7.3 ms for the limit, 0.4.0 and now, and the p99s 48, 184 and 66. 0.4.0 failed 43 trains.

**A split and a restart.** The halves were split for 3.1 s, and later a quarter of the ranks were killed and restarted. The second after the heal completed 1.6 times its due, and the last machine finished at 15.6 s.
Trains that met the split failed after 2.1 s at the median, and 2.53 s at most, which is over the promised 2.25. Those for killed ranks failed after 0.6 s, and 4.7 s at most.
The judge could explain all but 197 failures. The ten that it lists came about 0.2 s after the heal, at the end of their two seconds. They were not traced.

**The first cluster was worse,** and had the changes as of an hour earlier. Its second column has the watch alone.

| | 0.4.0 | The watch | With the shorter contact and the quiet rank | The limit |
|---|---|---|---|---|
| Median; p90, ms | 74; 5,112 | 50; 573 | 38; 467 | 12; 60 |
| Trains that failed or never ended, % | 7.7 | 2.0 | 3.3 | 0 |
| The ranks' CPU time for a train, ms | 2.98 | 2.38 | 2.13 | 0.40 |
| Dials; packets | 3.4; 22.8 | 1.13; 14.2 | 1.20; 11.9 | 0.97; 5.9 |

There the slowest tunnel carried about 3,500 packets a second, behind a queue of seconds. Bare TCP just fitted, with a p99 of 1.6 s on that machine. [Stile collapsed on it](bugs/deep-queue-collapses-a-machine.md), and nothing since has cured that.

## On one machine

ea3e00eb and 9c2a8584 ran in turn on 32 quiet cores, with a key. Each figure is one run. Rows of the scoreboard are over plain sockets.

| | 0.4.0 | Now | The limit |
|---|---|---|---|
| A cold train among 512 ranks: CPU time, ms | 1.17, 1.24, 1.14 | 0.84, 0.84, 0.90 | 0.20, 0.19, 0.22 |
| Its median, ms | 1.09, 1.16, 1.06 | 0.80, 0.79, 0.87 | 0.22, 0.21, 0.24 |
| Its p99 | 2.25, 3.08, 2.18 | 1.64, 1.57, 1.80 | 0.47, 0.41, 0.48 |
| `free`: p99 | 0.99, 1.06, 1.19 | 1.02, 1.17, 1.11 | |
| CPU time | 2.25, 2.11, 2.13 | 2.04, 2.10, 2.15 | |
| `cores`: p99 | 5.4, 7.2, 5.9 | 5.6, 3.3, 4.7 | |
| CPU time | 2.19, 2.20, 2.19 | 2.09, 1.90, 1.91 | |
| `short`: p99 | 2.61, 2.73, 2.97 | **3.00, 3.05,** spoilt | |
| CPU time | 1.64, 1.67, 1.70 | 1.66, 1.66, spoilt | |
| `pair`, 2 MiB handoffs a second: depth 1 | 1,624, 1,434, 1,421 | 1,453, 1,544, 1,165 | |
| Depth 8 | 4,297, 3,891, 3,620 | 4,165, 4,214, 3,877 | |
| Small ones, thousands: depth 1 | 30, 30, 31 | 30, 29, 41 | |
| Depth 64 | 684, 701, 900 | 779, 745, 718 | |
| Python's pair, depth 8 | 5,012, 5,246, 5,262 | 4,676, 4,954, 4,570 | |
| NIXL, two senders of 1 KiB pages: µs | 386, 375, not kept | 411, 352, not kept | |
| Mooncake, two of 256 B slices: ms | 78, 84, 72 | 80, 75, 87 | |

`short`'s p99, in bold, is wholly outside the old range, by about a tenth. It is not traced, and [did not come back](measuring-release-0.4.1.md#against-040).
Python's pair looked a tenth slower too, but seven later runs did not bear that out: 0.4.0 made a median of 4,588 handoffs a second (3,397 to 4,719), and afb9db89 5,452 (4,561 to 5,778). In three more, on another machine, the ranges overlap.
The spoilt run gave 0.01 and 0.56, so its control must have stalled. In the first row, 0.4.0 has its own harness.

The watch by itself, d1865766 against b021bca2, in two runs each. A third was spoilt by the host.

| | Before | With the watch |
|---|---|---|
| `port`: p99 | 1.12, 1.12 | 1.36, 1.15 |
| `full`: p99; CPU time | 0.97, 0.99; 3.24, 3.17 | 1.01, 1.04; 3.18, 3.15 |
| `cores`: p99; CPU time | 5.7, 5.8; 2.36, 2.23 | 3.6, 3.9; 1.97, 1.87 |
| `pair`, 2 MiB at depth 1 | 1,506, 1,634 | 1,315, 1,277 |

## What stands in the way

- **CPU time.** What is left [is flat](a-quiet-rank.md#what-stands-in-the-way). The I/O thread's time in the kernel is more than bare TCP's whole train, which has no such thread. [Two key agreements](a-shorter-first-contact.md#what-stands-in-the-way) are half of one more.
- **The median.** A cold train crosses six times where TCP crosses four. The other round trip proves the target, and only work that went to an unproved node would save it.
- **The tail.** A slow machine does not get cheaper for each train. Behind a deep queue it gets dearer, and [the best attempt](bugs/deep-queue-collapses-a-machine.md) helped only in the simulator and at 80% of capacity.
