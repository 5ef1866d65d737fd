# A fleet of 4,096

**Problem.** The target is 4,096 nodes and 320,000 handoffs a second. `scenario fleet` could not ask that: with 1,024 nodes on eight cores, a run of 10 s had printed nothing after 60.
A replay looks up every pair's handles before it starts, has three threads and two endpoints' state for each, and writes a line of JSON for each train. So it is not cold either.

## The question for separate machines

One machine has the cores for an eighth of the rate, and one kernel, one clock and no network. So:

**Do 4,096 nodes, all cold at one moment, hold 320,000 handoffs of 4 KiB a second? When a machine then loses power, and the network splits for 1.2 s and for 3 s, is every block right, and are only those peers failed that were really gone?**

At 2 MiB a block the same rate would be an extrapolation.

## The benchmark

| Option | Why not, or why |
|---|---|
| Mend `replay` | Its lookups, threads, plan and results would all change, under the rows that compare it with the last release |
| The pools of `mesh` | A request and a grant for each train, so two cold endpoints where the load has one |
| **Slots and a counter for each train, at places that follow from the trace** | Chosen. Among 4,096 nodes a pair seldom meets twice, so a ring was never reused anyway. It is a fifth harness, and its memory grows with the run |

- A slot that is never reused cannot show a late copy, which has the same bytes. So the receiver overwrites each piece's stamps once it has checked the block.
- Handles go from host to host, through one extra node on each. A rank's first connection is for its first train.
- Faults on borrowed machines are timed only to a second or so, and reach hosts at different moments. So hosts send each other a datagram every 25 ms, and the judge uses each pair's own gap.
  A failure is excused only if a *stated* outage took two seconds of *that endpoint's wait*, less 100 ms. A gap that nobody caused excuses nothing.
- A record is rewritten every second, so a host that loses power still says whether its blocks were right.

**Wrong guess.** Sources first came from the replay's pool, which grows by a huge page. Every node that fell behind then zeroed 2 MiB, which was a tenth of the profile.

## The watchdog

Each node's watchdog woke 40 times a second, for 5 trains in or out: 11% of the profile. It now sleeps until a run could be 75 ms old, and takes a run's age from its thread.
768 nodes, 7,500 handoffs of 32 KiB a second for 5 s, on eight cores of a busy machine, in turn:

| | CPU, s | p50, ms | p99, ms |
|---|---|---|---|
| Every 25 ms | 24.9, 23.9, 24.4 | 2.2, 2.0, 2.1 | 33, 26, 31 |
| **Every 75 ms** | 20.0, 19.2, 19.6 | 1.7, 1.5, 1.6 | 20, 41, 17 |

## On one machine

4,096 nodes for 10 s, with blocks of 32 KiB and the port faults, on 32 cores that ran nothing else. Every run is here. Each letter is another virtual machine, and C's two rows ran in turn. A was offered 39,300 a second, and the others 40,960.

| | | p50, ms | p99, ms | CPU, s | Connections a train | Living peers failed |
|---|---|---|---|---|---|---|
| A | The old watchdog, and the replay's sources | 1,839; 2.1; 2.0 | 7,487; 37; 30 | 374; 237; 224 | 2.8; 1.3; 1.2 | 0; 0; 0 |
| B | Both mended | 1,249; 969; 370 | 6,439; 6,963; 1,249 | 359; 397; 322 | | 0; 1; 0 |
| C | That, and later work on saturated nodes | 1,315; 1.8; 2.0 | 7,094; 26; 27 | 361; 189; 198 | 2.8; 1.4; 1.4 | 0; 0; 0 |
| C | And fewer wakeups for a cold train | 1.8; 1.7; 1.9 | 37; 21; 25 | 183; 165; 180 | 1.2; 1.1; 1.1 | 0; 0; 0 |

No block was wrong. The last row also had a rule for peers that refuse, which has since gone; it is the code of docs/scale.md's figures.

There are two states. In one a train costs 1.7 to 2.4 ms and four control frames. In the other, late trains probe and widen, cost 3.1 to 3.9 ms and ten frames, and so keep the rest late.
Each machine's first run fell into that. The guess is that its memory is touched for the first time, which a hypervisor makes slow; that was not traced, and the last row never went first.
In B's second run, which failed a peer after 6.2 s, the cores waited 88 s for their host.
Later code (42ce57ad) has since run once, as the first fleet on its machine: p50 25 ms, p99 1,872 ms and 248 s of CPU, with no peer failed.

## Outages, rehearsed

| Hosts, and ranks on each | Splits as measured, ms | Failed trains that no outage explains |
|---|---|---|
| 8 namespaces of 8, on cores about 40% busy | 1,240 and 3,020 | 0 of 2,905 |
| 8 namespaces of 16, on saturated cores | 1,297 and 2,775 | 5 of 5,334 |
| 8 machines of 32, with a tunnelled network, 40% busy | 1,322 and 3,103 | 219 of 20,217 |

Each also lost a host, and none had a wrong block. On the machines, just after each split had healed, some pairs' beacons were held up again for 0.26 to 0.74 s, though none was lost. 175 of the 219 were on those pairs, with all seven of the short split.
The other 44 had waited 1.7 to 1.9 s of the split, and failed 0.1 to 0.4 s after its end. The likely cause of both is the burst of dials at the heal, so the judge counts such stalls but does not excuse them.

## On separate machines

128 virtual machines of 8 cores, whose traffic goes through tunnels in user space, with a least round trip of 3 ms. Commit b60887cb, 4,096 nodes, blocks of 4 KiB, one run of each.

| Machines | Offered a second | Faults | Handoffs done | p50; p99, ms | Cores busy |
|---|---|---|---|---|---|
| 128 | 320,000 | Ports | 18% of those of the 118 hosts that began | | 60 to 90% on the four looked at |
| 128 | 40,960 | Ports | All but 176 of 327,680 | 13; 1,806 | 17%, and 70% on the busiest |
| 128 | 20,480 | Ports | All 163,840 | 12; 476 | 12%, and 60% |
| 64 | 40,000 | Ports, a machine and two splits | 1,734,288 of 1,802,240 | 16; about 65, before the first outage | 26%, and 64% |

No block was wrong in any of them, and no write was late.

**320,000 a second was not held.** At that rate the hosts' own beacons went missing for seconds, so Stile rightly failed its peers, and then dialled them, which the tunnels had to carry too.
These runs cannot tell how much of the collapse is the tunnels' and how much is ours. Eight machines had carried the same load each at 40%, but with 256 nodes most of their trains found a warm peer.
Ten hosts never began, because the others had ended before they had fetched every handle.

Some twenty machines needed three or four times the CPU of the rest, and had silences of seconds even at a sixteenth of the rate. So the faults were tried on the 64 that had been quietest.

| Outage | As the beacons measured it | Trains failed, with cause |
|---|---|---|
| A machine loses power | | 5,019 |
| The split of 1.2 s | 1.87 s at the median, and up to 2.24 | 96 |
| The split of 3 s | 3.31 s, and up to 3.57 | 6,251 |

**394 more failed, which the judge does not excuse.** 256 of those met a second silence, as in the rehearsal. The ten that it lists had all begun to wait as the short split began.
So "only those that were really gone" was not shown. Nor was a split of 1.2 s, since telling so many machines took longer than that. Half of all failures came within 2,001 ms, and the last after 2,919.
The backlog of each split was gone two seconds after it.

Runs at 80,000 and 160,000 on those 64 never began: the machine that had lost power had also lost its arguments.
