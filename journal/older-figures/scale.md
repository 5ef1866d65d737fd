# Scale

**Every figure on this page is from before [the fixes](../bugs/README.md) of version 0.2**, and has not been measured again.
The default of `zero_copy` was then `automatic`, and is now `never`, so trains on loopback are copied once more.

The first two sections are five rounds of `./dev bench scale` at a3a89bd, on a 32-core AMD EPYC virtual machine that ran nothing else, over
loopback, with the default settings and every byte checked. [benchmarks.md](../../docs/internals/benchmarks.md#stall-kill-and-storm) describes the loads, and
[results.md](results.md#scale) has every figure. Here each is the median, with the worst in brackets. No block, counter or fetched value was
wrong, and no operation failed. A target that a3a89bd met and later code did not is marked **missed since**; those figures are [below](#later-runs).

![Each scenario beside its control](scale.png)

## The three failures

| | Target | Measured | |
|---|---|---|---|
| `stall` | Under a backlog of 60,000 operations, other peers' p99 is at most 1.2 × the control + 1 ms, which is 3.2 ms | 1.9 ms (2.9); with the all-lane blocking flush, 157 ms | **missed since** |
| | The backlog ends at most 10 ms later than with the lane absent | 17 ms sooner (4.9 later) | met |
| `kill` | Exact counters and fetches, and no error | | met |
| | Work resumes within 10 ms of a reset | all is done in 5.5 ms (5.8), at the slowest of 100 | met |
| | Only what the dead lane had unacknowledged is sent again | nothing more (7% more, at the most of one round's 100) | met in four rounds |
| | ...when a port dies toward 511 peers | 0.54% more (1.6%) | **missed** |
| | Memory for deduplication does not grow | one result is kept | met |
| `storm` | Bulk traffic keeps 95% of its rate | 100%, each way | met |
| | Its p99 is at most 3 × the control, inward | 0.91 (9.8) | **missed since** |
| | ...with `--own-cores` | 1.23 (1.69) | met |
| | ...outward; with `--own-cores` | 0.90 (1.06); 1.02 (1.28) | met |
| | ...in the second half, after the hub was stopped for 300 ms; outward | 1.02 (1.03); 0.95 (1.97) | met |
| | 2 million fences a second | 6.0 (5.4) inward, 4.0 (3.5) outward | met |
| | At most 0.1 control frames a fence | 0.006 (0.006) | met |
| | No peer is starved | the slowest has 0.94 (0.93) of the mean | met |

**`kill`.** The few extra operations were unacknowledged too, but on lanes that lived. The scenario stalls all lanes first, and an earlier log showed two or three in a run
taken for silent because a sibling came back first. Recovering from the port takes 35 ms, against 1.6 ms for one lane: three threads
close 511 sockets, probe their siblings and send again.

**`storm`.** The one miss belongs to the first half of its round, in which the 500 processes shared the hub's cores. The first moments of a storm are
sensitive to the host: while it was busy with other guests, [experiments](../shares-that-shrink.md) missed this target in either direction.

## 512 nodes on one machine

| | Target | Measured | |
|---|---|---|---|
| `mesh` | Keeps up with 40,000 handoffs a second, of 256 KiB or more, while lanes flap | 39,533 (38,055) at 256 KiB | met |
| | With 2 MiB blocks, 0.8 of what plain sockets carry | 1.04 (1.03) | met |
| | CPU for a handoff is at most 1.3 × that among 8 nodes, at 256 KiB | 1.17 (1.20) | met |
| | ...at 2 MiB | 1.13 (1.36) | met in four rounds |
| | No false peer failure, even overloaded | none on 32 cores | **missed** on four: see `idle` |
| `hot` | Keeps up with bursts of 1,000 blocks, one every 400 ms | the last is in after 232 ms (301) | met |
| | Overloaded, it holds 90% of its peak | 100% (94%) | met |
| | ...in bounded memory | 17 MiB besides the pool, and at the peak 1.5 GiB in TCP's buffers | met, but large |
| | ...and equal senders' shares are within 2 × | 1.10 (1.11) | **missed since** |
| `idle` | Every pair connects | | met |
| | Under one core in all | 0 | met |
| | At most 16 KiB for each peer, on the median node | 14.7 KiB (16.5) | in doubt: see `idle` |
| | ...on the worst of the 512 | 18.2 KiB (21.3) | **missed** |

**`mesh`.** Trains are long, so the count within the measured seconds varies by a few percent with the seed; 95% is taken for keeping up. The last train ended 147 ms after it was due.
An earlier commit could not carry 320 KiB at that rate. **40,000 handoffs of 2 MiB a second have not been shown:** this one machine carried 6,797, and plain sockets 6,550.

**`idle`** first connects 261,632 pairs, 15,000 a second, which takes most of the machine. That used to end in false peer failures, until
[the listener](../a-storm-of-dials.md#the-listener-was-the-bottleneck) was fixed. They remain possible, since a peer that is starved for 2 s looks dead: with 200 nodes on four cores, offered five times
what they can do, five runs of eight had none and the others 1 to 5 in 39,800 pairs.

These figures are from before checksums and longer handshakes, which have added about 1.3 KiB, and so put the median node at its bound. On every node a peer keeps 10 KiB allocated. The rest is [free, but resident](../what-an-idle-peer-costs.md): the heap's high-water mark from the connecting, which is highest on
the nodes that fell furthest behind. `malloc_trim` is the application's to call.

## Later runs

These are three runs of each, of code that is newer than the tables above.

| After | | Measured | Before | Target | |
|---|---|---|---|---|---|
| [Each thread came to own its connections](../../docs/internals/threads.md) | `stall`: other peers' p99 | 3.7 to 3.9 ms | 2.1 | 3.2 | **missed** |
| | `kill`: extra resends when a port dies | 6 to 18% | | none | **missed** |
| | `storm`: inward p99 | 43 to 58 ms | 27 to 37 | 15 | **missed** |
| Turns were removed (a5dc763, against 4a431a7) | `hot`: the largest share over the least | 2.0 to 2.14 | 2.0 | 2 | **missed** |
| | `hot`: the peak of TCP's buffers, now that [room](../../docs/internals/protocol.md#the-window) bounds them | 210 to 278 MiB | 159 to 170 | | |

After the first of those changes `stall`'s backlog took half as long, and `storm` kept its rates. One short run each of `mesh`, `hot` and `idle` had no wrong answer and no peer failure.

## 4,096 nodes

### What a node costs

Measured on one agent with 4,095 inbound peers over loopback, before the latest changes to idle memory and the listener. The machine was busy, so take the CPU times as rough.

| For each peer | Connected | Closed, under 1,024 descriptors |
|---|---|---|
| Sockets | 3, and a fourth if the fallback has been needed. (A peer with [little work](../../docs/internals/protocol.md#lanes) has 1) | 0 |
| Process memory when idle | 7.4 KiB | under 1.7 KiB, freed within a minute |
| CPU when idle | none | none, once the last timers have run out |
| CPU for a 4 KiB put, a fence and a fetch-add | 40 µs | 450 µs, with accepting and closing three connections |

**Extrapolated** from that, for a node that both sends to and receives from every other, taking an outbound peer to cost what
an inbound one does:

| Nodes | Sockets | Process memory, idle | CPU for 78 reconnections a second, each way |
|---|---|---|---|
| 512 | 3,066 | 7 MiB | none needed, with a limit of 4,096 or more |
| 4,096, limit 65,536 | 24,570 | 60 MiB | none needed |
| 4,096, limit 1,024 | 768 | 20 MiB | 7% of a core, if every handoff finds its peer closed |

The kernel's memory for sockets is not included, and was not measured.

If all 4,095 peers dial at the same instant, an agent with 1,024 descriptors serves them in about 1.4 s, and none fails. That is
near the 2 s after which they would: an agent that expects such crowds needs a higher limit. With 4,096 it takes half as long.

### A port fails, simulated

`stile-sim --seeds 1 --port-failure 4096` runs one node and its 4,095 peers, with the real tuning and every
[checker](../../docs/internals/simulator.md). One of the node's ports goes dark for 5 s while all are sending. No operation fails; of about 180,000,
some 8,000 are reissued. This is one node's view: the peers send nothing to each other, and CPU time is not modelled.

## Separate machines

### 64, any to any

`scenario fleet` and `surge` ran for 10 to 20 s on 64 virtual machines of 2 cores, at commit a5dc763. Their network is tunnelled, and the tunnels use the same cores; processors may differ twofold between them, and runs
vary widely. Plain sockets connect before the clock starts, while Stile dials as it goes. Times are a train's, in ms, and CPU is in seconds, for the benchmark's processes. Each figure is one run's, and rows were run in turn.
Commit 4a431a7 has the earlier lane policy, in which trains took turns. There are 12,096 fabric lanes, and no answer was wrong.

| | | p50 | p99 | CPU | Reissued | Lanes replaced | Peer failures |
|---|---|---|---|---|---|---|---|
| 78 handoffs a second from each | Plain sockets | 119 | 314 | 66 | | | |
| | **Stile** | 125, 128 | 431, 365 | 140 | 0.1% | 0, 0 | 0, 0 |
| | 4a431a7 | 128, 133 | 494, 1,081 | 131 | 0.3% | 0, 0 | 0, 0 |
| 2.6 times that, which is twice what the cores can do | **Stile** | 6,988, 4,947 | never | 613, 492 | 0.1% | 42, 24 | 0, 0 |
| | 4a431a7 | 5,599 | never | 511 | 0.1% | 0 | 0 |
| Capped at 300 Mbit/s, and offered 0.85 of that | Plain sockets | 1,765 | 6,572 | 25 | | | |
| | **Stile** | 2,280, 2,182, 2,184 | 8,204, 8,040, 8,012 | 92 | 3.7% | 45, 49, 44 | 0, 0, 0 |
| | 4a431a7 | 2,400 | 6,623 | 94 | 1.2% | 13 | 0 |
| Capped, with a surge to twice that | Plain sockets | 1,831 | 8,452 | 28 | | | |
| | **Stile**, four runs | 2,533 to 2,645 | 10,146 to 10,458 | 105 | 5.4% | 116 to 160 | 0, 0, 0, 0 |
| | 4a431a7 | 2,928 | 8,614 | 108 | 1.9% | 29 | 3 |

**Stile misses its targets here**, which were plain sockets' p99 and 1.4 times their CPU. It takes twice the CPU, and 3.7 times when capped; the whole machines, tunnels included, take about 1.2 and 1.35 times. In an earlier profile of one node, checksums and their extra copy
were an eighth of the difference, and most of the rest was in the kernel: more system calls, and switches between threads. Where cores are the limit, that is latency too. The cap queues for about 100 ms and drops 5% of the packets, and there turns
were worth a fifth of the p99. [The journal](../rivals-on-an-overloaded-fleet.md) has what it took to fail no living peer.

### 16, at an earlier commit

[`scenario fleet`](../../docs/internals/benchmarks.md#across-machines) ran on 16 virtual machines of 2 cores. Each sent 78 handoffs of 2 MiB a second
for 20 s, in trains of four: 25,024 handoffs in all. **The machines' network is tunnelled, and the tunnels use the same cores.** It is
slower than a real one and varies between runs, and processors may differ twofold between machines. A node's lanes share one
interface, and the benchmark injects the port faults. So compare the rows with each other, not with other hardware.

![Stile beside plain sockets on 16 machines](fleet.png)

The commit is a3a89bd. Each row is one run. Times are a train's, in ms; a dash means that the quantile falls among trains that failed.
CPU is in seconds, for all the benchmark's processes, and includes filling and checking blocks. Reissued and staged are shares of the payload.

| No fault, three times in turn | Done | p50 | p99 | p99.9 | CPU | Reissued | Staged | Peer failures |
|---|---|---|---|---|---|---|---|---|
| Plain sockets | all | 50 | 228 | 328 | 23.4 | | | |
| | all | 48 | 244 | 480 | 22.7 | | | |
| | all | 48 | 240 | 426 | 22.8 | | | |
| Stile | all | 45 | 226 | 461 | 45.0 | 0.3% | 12% | 0 |
| | all | 44 | 215 | 372 | 43.8 | 0.4% | 13% | 0 |
| | all | 42 | 234 | 417 | 44.2 | 0.4% | 11% | 0 |

| With faults or delay | Done | p50 | p99 | p99.9 | CPU | Reissued | Staged | Peer failures |
|---|---|---|---|---|---|---|---|---|
| Three port faults a second | all | 50 | 238 | 387 | 45.8 | 1.7% | 11% | 0 |
| ...again | all | 46 | 264 | 481 | 45.7 | 1.8% | 12% | 0 |
| `outages`: a process paused for 1 s, another dead for 3 s | 24,564 | 46 | 1,353 | – | 45.8 | 0.4% | 10% | 15 |
| A round trip of 20 ms between the halves: plain sockets | all | 136 | 390 | 589 | 22.1 | | | |
| ...Stile | all | 104 | 379 | 766 | 45.1 | 0.4% | 30% | 0 |
| Split in halves for 1.2 s | all | 46 | 1,504 | 2,069 | 45.9 | 0.8% | 10% | 0 |
| Split in halves for 3 s | 23,531 | 48 | – | – | 50.1 | 0.4% | 9% | 204 |
| A machine paused for 1 s, another's power cut (15 report) | 22,940 | 48 | – | – | 43.2 | 0.4% | 12% | 61 |

No block, counter or fetch was wrong in any run, and no write came late. Every train that was not done either crossed the split
of 3 s, which outlasts the deadline of 2 s, or had the dead node at one end. The node without power never came back, so its peers
failed on it repeatedly. One more run of plain sockets hung without a result. It was launched the moment a run of Stile had ended, and
probably dialled a process that still held the port; the others followed a pause.

With no fault, **0.4% is reissued, which meets the target of 1%**. The price was that on a congested path like this one a real stall was noticed late,
since the origin then waited out lulls: the median train that met a port fault took 65 and 62 ms, against 50 and 46 for all trains.
With no fault the median train takes 44 ms, against 48 with plain sockets; the tails vary too much between runs to rank the two.

These machines were faster than those of earlier figures, for plain sockets too. On them, commit 9588bdc had the same median and CPU, and
[shorter tails](../real-round-trips.md#runs-at-earlier-commits): a p99 of 177 to 207 ms in three runs. Those were made later and not in turn,
so the cause may be the transport or the machines.

**Stile still takes nearly twice the CPU of plain sockets.** In an earlier profile, about two fifths of the difference was the benchmark's, which checks every
block twice over Stile and passes it between threads. Most of the rest was the cost of an event loop that wakes for every packet or two. The
[journal](../real-round-trips.md#twice-the-cpu) has that profile, and what else was tried.
