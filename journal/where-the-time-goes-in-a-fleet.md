# Where the time goes in a fleet

## The question

One machine has the cores for an eighth of the main job's rate, and no network. 64 machines were half full at half of it. So the smallest cluster that can run it is 128 of 8 cores:

**With 4,096 nodes at 320,000 handoffs of 4 KiB a second, where does a train's time go, and a machine's, beside what bare TCP needs between the same machines? At what rate does the fleet break, and on what traffic?
Does it still recover from a split and a restart, now that [a sparing search takes eight late peers](admission-on-separate-machines.md#the-histories-objected)?**

## The first table

Commit ea3e00eb, at full size, with a key, port faults and every byte checked. Each node sends 19.5 trains of four blocks a second, and 97% of them are cold. `stile-bench scenario fleet --waits` took the figures.
The machines are virtual, and their traffic goes through tunnels in user space. They carry too little to ask anything about bandwidth. Their hosts took 12 to 19% of the cores at the mean (*steal*), and up to 69% on the worst machine. Figures are of one run each.

**How long it took.** The load lasts 15 s by design, so the limit for a run is that and one round trip. For a train, it is what bare TCP needed between the same machines at the same rate, from 32 processes on each, for 16 KiB and an answer of 8 bytes.
Its figures are the median machine's. CPU is all that the machine used, tunnels included.

| A train | Median, ms | p99, ms | CPU, ms | Dials |
|---|---|---|---|---|
| Bare TCP, over a connection to each machine that is kept | 2.1 | 23 | 1.06 | 0 |
| **Bare TCP, with a connection for each train: the limit** | **4.0** | **49** | **1.55** | **1** |
| The same, with two more round trips first, as our handshake has | 9.7 | 113 | 2.07 | 1 |
| Stile | 22.6 | Failed | 3.88 | 2.9 |

So the median is 5.7 times the limit, and the CPU 2.5 times. Three more runs gave medians of 17, 27 and 32 ms.

| Phase | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Meeting | 3.8 s | 5.2 s | 9.9 s | A slow machine, reading 127 directories one by one |
| Load: the last train is issued | 15.0 s | 15.0 s | 19.9 s | The same machine |
| Drain: the last outcome, from when the last train was due | 2.0 s | 2.2 s | Over 12.9 s | Each had a train to one of three jammed machines, which failed after 2 s. Those three never drained |
| After a split of 3.3 s: all that was due before the heal has an outcome | 7.6 s | 12.6 s | 18.0 s | Trains held for two jammed machines. The fleet was back at its rate in the second after the heal |
| After a quarter restart: the same | 8.2 s | 11.6 s | 20.6 s | The same, for four |

| Trains, mean ms | All | The harness | Held by admission | Dial and handshake | Transfer | Failed | Met a port fault |
|---|---|---|---|---|---|---|---|
| Typical: the middle tenth | 22.2 | 0.35 | 0 | **16.0** | 5.9 | 0 | 0.0% |
| The slowest 1% | 14,480 | 202 | 4,697 | **9,540** | 41 | 99.5% | 1.3% |

| % of the cores, until 90% had drained | User | Kernel | Softirq | Steal | Disk | Idle | Stile's threads | The harness | The tunnel, and other programs | Some thread waited for a core |
|---|---|---|---|---|---|---|---|---|---|---|
| The mean machine | 7 | 17 | 3 | 18 | 0 | 55 | 14 | 4 | 13 | 21% of the time |
| The three that jammed | 7 to 12 | 14 to 21 | 3 to 4 | 54 to 66 | 0 | 8 to 11 | 22 to 24 | 4 to 7 | 14 to 20 | 67 to 82% |

The first six columns divide the time, and the next three say who ran. Those come from each process's own clock, and add up to a little more.

**Machines mostly wait, and for round trips.** A cold train needs four, and three of them are before its data. Each passes two tunnels and wakes a thread at either end, on cores that the host may have taken.
In a profile, sleeping and waking were a quarter of our processes' time, and no function of ours had over 2%.

**The tail is a slower machine.** The three had no more trains than any other. Their tunnels fell behind until a plain datagram took 6 to 9 s there and back, and their own nodes then made 6 to 14 dials a train.
4.4% of all handoffs failed or never ended. Every failure that the records had room for was to or from one of four machines. Nearly every run had one to four such machines, not always the same ones, and all had a third of their cores stolen or more.

## Pushing it

| Offered a second | Median, ms | Busy, on the median machine | Failed or unfinished | Machines that lost over a tenth of their work |
|---|---|---|---|---|
| 160,000 | 16 | 35% | 0.05% | Not counted: one had missed the start |
| 320,000 | 17 to 32 | 40 to 50% | 0.3 to 4.4% | 1 to 3 |
| 480,000 | 33 | 50% | 2.8% | 2 |
| 640,000 | 43 | 55% | 3.9% | 4 |
| 960,000 | 173 | 70% | 5.2% | 4 |
| 320,000, to receivers chosen by Zipf's law | 21 | 42% | 0.6% | 1, which had not started |

Busy includes steal. The sound machines bend at three times the rate: they did 830,000 a second, and the rest queued. The slowest break at any rate from the target's on.
Hot receivers were a wrong guess at bad traffic. The hottest gets a hundred times its share, but then more trains are warm. What is handled badly is one slow machine among many senders.

## What went wrong in the benchmark

- **Hosts missed the start,** by up to 32 s. One that was still reading directories when the load began hardly got on. Three runs were lost to that, or to overlapping the one before. Hosts now read sixteen at a time, and the meeting took 1.2 and 2.3 s.
- **Two runs had short counters, three and one.** In both, their sender was still taking outcomes at 22.56 s or later, and the receivers had read their counters for the last time by then. A success after that is no fault of Stile's.
  The records do not say when those very trains ended, so this is inferred. Every host now stops counting at one moment, 2.5 s before receivers take stock.
- **The beacons are load too.** At the default of 25 ms each machine sends 5,000 a second, beside its 625 trains. The table has one every 100 ms, and the runs with faults one every 50.

## The largest item: needless dials

A cold endpoint dials its other lanes once a step of its handshake is later than the node's usual answer. That was a mean and four deviations, as for TCP's timeout, of the endpoints that had *not* widened.
But these delays have a long tail, and the estimate never saw the late ones. So sound machines made 2.2 to 3.0 dials a train, for faults that one train in a thousand met.

Four rules ran at once, each on every fourth machine, so that they had the same weather. Figures are the median machine's, in two runs between which the rules changed machines.

| The wait before other lanes are dialled | Dials a train | Control frames | Stile's CPU, ms | Median, ms |
|---|---|---|---|---|
| The mean and four deviations | 2.18, 2.36 | 5.1, 5.0 | 1.77, 1.64 | 16.5, 13.2 |
| **Near the highest of all recent answers** | 1.26, 1.55 | 3.6, 3.5 | 1.33, 1.31 | 13.2, 11.1 |
| Always 50 ms | 1.21, 1.45 | 3.5, 3.5 | 1.29, 1.36 | 12.5, 13.1 |
| Always 100 ms | 1.10, 1.41 | 3.5, 3.4 | 1.28, 1.30 | 14.6, 12.3 |

A fixed wait gains little more, and would slow every cold failover on a quiet network. One I/O thread for each node, on half of the machines in the second run, saved 7% of the CPU and no time.

The second rule was kept, but only an endpoint with no connection now feeds it. Otherwise a stalled lane's late answers would raise the wait for the next stall.
**Does that form gain as much, and what does it cost the trains that meet a fault?** That depends on the tunnels' delays and not on the size, so 32 machines can answer.

1,024 nodes at the same rate each, for 10 s, in turn. No handoff failed in any run, and nothing was wrong.

| | Before | After |
|---|---|---|
| Dials a train | 1.80, 1.82, 1.83 | 1.09, 1.10, 1.04 |
| Stile's CPU a train, ms | 2.02, 1.95, 1.91 | 1.39, 1.37, 1.28 |
| The whole machine's | 3.90, 3.83, 3.86 | 3.17, 3.14, 3.15 |
| Median, ms | 16.4, 17.0, 12.8 | 10.8, 9.8, 9.0 |
| p99, ms | 723, 419, 234 | 435, 575, 144 |
| The median of the trains that met a port fault, some 300 a run | 25, 20, 24 | 14, 16, 11 |
| Their p99 | 3,547, 386, 370 | 625, 1,348, 509 |

The medians fell by a third, and the tails cannot be told apart. The price is for a node whose peers have lately been slow: a cold train then waits up to 50 ms on a dead lane, and that takes 500 prompt answers to fall to 1 ms, or 2 s with no dial.

## The second table

**Do fewer dials keep the slow machines from jamming, and how does the release's code compare with d1fd20d7, steady and through a split and a restart?** Only the full size has shown the jam, so it takes 128 machines again.

Commit ac8b042b and d1fd20d7 ran in turn, the latter built with today's benchmark. [Sizing](older-figures/separate-machines.md) has that comparison. **Fewer dials do not cure the jam.**
These machines were worse than the first: bare TCP's p99 was 1.2 s where it had been 49 ms, and each kind of bare run was made once, after the others. So the two tables cannot be compared, and the code between them differs by more than the dials.

| A train | Median, ms | p99, ms | CPU, ms | Dials |
|---|---|---|---|---|
| Bare TCP, over kept connections | 3.0 | 1,211 | 1.27 | 0 |
| **Bare TCP, with a connection for each train: the limit** | **7.0** | **1,168** | **1.69** | **1** |
| The same, with two more round trips first | 17.1 | 1,493 | 2.22 | 1 |
| ac8b042b, in three runs | 27, 27, 39 | Failed | 4.3, 4.7, 4.7 | 2.8, 3.9, 3.5 |
| d1fd20d7 | 41, 82, 52 | Failed | 4.8, 5.2, 5.2 | 4.3, 6.6, 5.9 |

That is 3.9 to 5.6 times the limit in time, and 2.6 to 2.8 in CPU, of which the harness has 0.7 ms. The aim of twice the limit is missed. The dials include all those to and from jammed machines.

| Phase, s | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Meeting | 1.2, 1.8, 9.0 | 1.3, 2.1, 10.8 | 1.9, 2.2, 11.5 | In the third run all were slow, probably waiting for one that began late |
| Load | 15.0 | 15.0 | 15.6, 16.1, 16.6 | A slower machine |
| Drain | 2.1, 5.0, 4.3 | 8.2, never, never | Never | Waiting for jammed machines. Never means not within 10 s |
| After a split | 10.4, 11.4 | 14.9, never | Never | The same. The rate was back within two seconds of the heal, but for those machines' share |
| After a restart | 9.1, 9.1, 9.7 | Never | Never | The same |

| Trains, mean ms | All | The harness | Held by admission | Dial and handshake | Transfer | Failed |
|---|---|---|---|---|---|---|
| Typical | 27, 27, 39 | 0.4, 0.4, 0.6 | 0 | **19, 20, 28** | 7, 7, 10 | 0 |
| The slowest 1% | 15,277, 19,801, 20,100 | 31, 33, 51 | 7,788, 9,129, 8,631 | **7,249, 10,553, 11,314** | 209, 86, 105 | 79 to 96% |

| % of the cores, until 90% had drained | User | Kernel | Softirq | Steal | Disk | Idle | Stile's threads | The harness | The tunnel, and other programs |
|---|---|---|---|---|---|---|---|---|---|
| The mean machine | 6 | 13 | 2.5 | 16 to 19 | 0 | 59 to 62 | 11 to 12 | 3.5 | 10 |
| The five slowest of each run | 8 to 21 | 13 to 30 | 2 to 5 | 27 to 68 | 0 | 6 to 27 | 20 to 31 | 4 to 9 | 13 to 22 |

The long drain is part of that time, which makes the mean machine look idler than it was under load.

Three runs were spoilt, because a slow machine was not ready for the appointed start, and the others could not read its directory once the load had begun. A steady run of ac8b042b lost 8.6%, and a split of it 10.5%. A restart of d1fd20d7 lost 36%.
The first and the last were made again. That last run also had 47,258 short counters. All were zero, and on the 85 machines that began after the restart was due, in proportion to their lateness. Their ranks were killed late, which the judge does not allow for.
No other run of the twenty had a wrong block or counter.

## What stands in the way

- **The typical train: three round trips before its data.** They are 72% of its time. Bare TCP with the same round trips already takes 2.4 times the limit, on both clusters, so no tuning reaches twice.
  It would take data in the first flight, on the strength of an earlier meeting, or one kept connection between two machines that all their ranks share. Kept connections take under half the limit's time on the second cluster, and 53% on the first. Either changes the wire.
- **The tail: a jammed machine gets no relief.** A datagram takes 4 to 7 s through its tunnel and back. First contacts still come at 625 a second, from 4,064 nodes that each have too few to hold back.
  And its own nodes made up to 17 dials a train, since every silence earns a search. Bare TCP with one dial a train finished within 2 s of its load on the median machine, so it is likely our repeats that keep the queue full. That was not tested.
  A budget of dials that a machine's ranks share would bound the second, and only credits for contacts the first.
