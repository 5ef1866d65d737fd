# Performance

**But for the last section, every figure on this page is from before [the fixes](../bugs/README.md) of version 0.2**, and has not been measured again. Each bug's page says what its fix cost.
The default of `zero_copy` was then `automatic`, and is now `never`. So trains on loopback are now copied once more: in [an earlier comparison](results.md#trade-offs), that added about a quarter to their p99 and CPU time.

Unless a section names another commit, all of this was measured by `./dev bench` over loopback, on a 32-core AMD EPYC virtual machine that ran nothing else. It swings
by about a third between runs, so ratios are taken round by round. Figures are medians of five rounds at commit 8d3c458, with the
default settings and a real `fence()`; [results.md](results.md) has the worst rounds too. The *baseline* is commit 82e26e1, the first
complete version: a flush before each fenced operation, and no early reissue. No run had a wrong answer.
Four runs at 5de3180, in turn with the earlier code, showed no change beyond that swing in the pair rates and latencies, or in trains.
**That is from before checksums too.** On this machine they [add](../checksums.md#what-it-costs) a quarter to the CPU time of one pair's handoffs, which takes a fifth
off its rate, and a tenth to that of trains. Small operations are as they were.
[scale.md](scale.md) has 512 nodes and separate machines.

## Using the cores

Commit 5c1a73d, with checksums, in turn with 2fcfc60, which has none: one pair over loopback, 16 blocks outstanding, on a 32-core AMD EPYC virtual machine. Medians of five runs, with the worst in brackets. Bold misses its target.

| | 5c1a73d | 2fcfc60 | | Target |
|---|---|---|---|---|
| Handoffs a second, with `fence()` | 5,710 (5,196) | 4,247 | **1.34** times that | 1.4 |
| | | | 0.98 (0.72) of twelve plain streams in step | 0.75 |
| ...with release ordering | 6,782 (3,573) | 4,751 | **0.58** (0.37) of twelve independent streams | 0.75 |
| ...with 1, 2, 3, 6, 9, 12 and 16 threads | 1,528, 2,257, 3,294, 4,988, 5,760, **4,951**, 5,481 | 4,920 with 3 | | never falls |
| CPU a handoff, flat out, ms | 2.9 (3.8) | 1.29 | | |
| ...with three threads | 1.53 | 1.13 | | |
| One handoff alone, µs | 532 (552) | 398 | | |
| `scenario trains`, p99, ms | 384 (410) | 357 | **1.08** | 0.7 |
| ...CPU a handoff, ms | 3.6 (4.1) | 3.0 | **1.21** | 1.12 |
| A small operation, one after another, µs | 55 (74) | 104 | 0.63 (0.79) of plain blocking sockets | 1.3 |
| Pages of 4 KiB and 1,152 bytes, blocks a second | 3,784 and 1,744 | | **0.66** and **0.31** of whole blocks | 0.75 and 0.35 |
| Gets of 64 KiB, 4 KiB and 1,152 bytes | 3,108, 2,769 and 2,060 | | **0.54**, **0.73** and 1.18 of puts | 0.85 |

**These figures have no cluster key, and are of threads that stayed awake behind fences,** as they now do only with `busy_poll`. The journal has later ones, with a key, for [fences](../through-the-fence.md) and [pages](../streams-by-load.md). `streams = 1` turns extra streams off. With three threads the commit before these changes was no faster; of its loss against 2fcfc60, checksums are known to cost about a fifth, and the rest has not been traced. On an Intel machine with one large cache
the same pair reached about 10,000 with fences and 14,000 to 26,000 with release ordering, where plain streams did 14,000 and 22,000. The small operation gains by threads that stay awake between operations, so one that comes after a pause does not.
With three threads, [gets and small pages](../gets-and-small-pages.md) meet their targets but for gets of 64 KiB, at 0.83. [The journal](../extra-streams.md) has what was tried.

**Eight senders into one receiver**, measured later, at 00d1577: 7,769 handoffs a second (7,194), which is 0.90 (0.80) of plain sockets with a thread for each sender; the target is 0.75. 2fcfc60 did 5,027 by default,
and 8,587 with eight threads. That is `replay --check stamps` of eight trains of 2,500 blocks, five runs, on a host that was short of cores.

## On a network that pushes back

This section is the newest: commit a5dc763, in turn with 4a431a7, which had the earlier lane policy. These are the rows of [the scoreboard](../../docs/internals/benchmarks.md#the-scoreboard), measured by its forerunner on 32 cores of an AMD EPYC.
Each is over a control from the same round, and lower is better. Medians of three, with the worst in brackets. Bold misses its target.

| Row | | a5dc763 | 4a431a7 | Target |
|---|---|---|---|---|
| `port` | p99 with lane faults behind one half-full link, over the lane cleanly absent | 1.18 (1.19) | 5.49 (5.87) | 1.3 |
| `rails` | The same, with a link for each lane | 1.25 (1.58) | 2.78 (3.14) | 1.3 |
| `neighbour` | A failover beside a slow peer, over one alone | 0.95 (1.04) | 11.6 (11.7) | 1.3 |
| `pull` | All-to-all gets, over what the links need | 1.05 (1.05) | 1.79 (1.83) | 1.15 |
| `slow` | One slow lane, over that lane dead | **1.56** (1.95) | 1.16 (1.36) | 1.15 |
| `full` | p99 on full links, over plain sockets' | **1.02** (1.06) | 0.82 (0.86) | 1 |
| | ...p50 | 1.12 (1.12) | 1.04 (1.12) | |
| | ...CPU | **2.76** (2.97) | 2.56 (2.60) | 1.8 |
| `free` | p99 of long trains with faults, over plain sockets' with none | 0.78 (0.81) | 0.75 (0.86) | |
| | ...CPU | 1.81 (1.84) | 1.78 (1.86) | |
| `cores` | p99 where cores are the limit, over plain sockets' | **3.65** (4.55) | 3.32 (5.18) | 1.6 |
| | ...CPU | **1.93** (1.95) | 1.90 (2.00) | 1.4 |

`full` has lost what [turns](../taking-turns.md) gained. `slow` swings with the extra streams that it and its control happen to open: on another machine it was 1.33, against 1.55 for 4a431a7.
With three threads, and so no streams, one pair's rate over that with the impaired lane dead was this, in one short run of each:

| | 100 Mbit/s | 2,500 Mbit/s | Loses 1% | Loses 10% | 20 ms longer |
|---|---|---|---|---|---|
| a5dc763 | 0.89 | 0.90 | 1.00 | 0.91 | 0.99 |
| 4a431a7 | 0.84 | 0.83 | 0.90 | 0.82 | 0.85 |

With the default threads, both commits had runs as low as 0.5. Lanes of 1, 2.5 and 5 Gbit/s carry 0.99 of their sum. A lane that is mended is in full use within 0.1 to 1.2 s, where it took 0.1 to 0.4; with streams, either can take over a second.

In **a surge** to twice the capacity, one run on 24 nodes, the worst second delivered 0.74 of the peak, as with plain sockets. Two seconds after the backlog the median train took 608 ms, against their 598. No peer failed.

## Trains, while lanes stall and die

32 nodes, peaking at about half of capacity, with a lane or a port stalled, silenced or killed every second for 20 s. Every byte is
checked. A round has only about 40 trains, so its p99 is its slowest, and each round has a trace of its own.

![Train times under faults](trains.png)

| | Stile | Baseline | Target | At 8d3c458 |
|---|---|---|---|---|
| **Train p99, ms** | **511** | 942 | | |
| Train p50, ms | 105 | 211 | | |
| CPU a handoff, filling and checking included, ms | 3.06 | 3.74 | | |
| Affected trains' p99, over that with the lane cleanly absent, ms | +6 | | ≤ 10 | met |
| Bystanders' p99, over 1.2 × the control's + 1 ms | 0.76 | | ≤ 1 | met |
| Time in issuing calls, p99.9, over the control's | 0.93 | | ≤ 2 | met |
| Reissued with no fault and the CPUs saturated | under 0.01% | | < 1% | met |

That +6 ms is not precise: the five rounds gave +13, +6, +7, −33 and −49. A quiet pair shows what a fault itself costs:

| A train of 8 blocks, one lane out for 50 ms; ms | No fault | Killed | Stalled | Silently dropped |
|---|---|---|---|---|
| Stile | 4.0 | 4.6 | 7.1 | 6.3 |
| Baseline | 7.5 | 7.5 | 55 | 1,075, queueing behind earlier trains |

On a longer path it takes longer to be sure that a lane has stalled: [results.md](results.md) has the same at a round trip of 2 ms,
and the designs that lost.

## One pair, beside UCX and libfabric

The peer is the better of UCX 1.13.1 and libfabric 1.17.0 over TCP, tuned, sleeping or spinning. They use one thread a side and
Stile three, unless it says otherwise. [pair.md](../../docs/internals/pair.md) describes the drivers.

![Stile beside its peers](comparison.png)

| Measure | Stile | Baseline | Ratio (worst) | Target | At 8d3c458 |
|---|---|---|---|---|---|
| Handoffs/s, depth 8 | 3,854 | 1,968 | 2.39 × the peer (2.17) | ≥ 3 | **missed** |
| | | | 1.01 × plain sockets (0.78) | ≥ 0.9 | met |
| ...with one I/O thread | 2,844 | 1,102 | 1.65 × the peer (1.36) | ≥ 1.1 | met |
| Handoff p50, depth 1, µs | 499 | 717 | 0.75 × the peer (0.82) | ≤ 0.45 | **missed** |
| CPU a handoff, depth 8, ms | 1.43 | 1.91 | 1.29 × the peer (1.32) | ≤ 0.75 | **missed** |
| Small fenced handoffs/s, spinning | 3.25 M | 1.43 M | 47 × the peer (44) | ≥ 30 | met |
| Fetch-add p50, spinning, µs | 20.5 | 29.0 | 1.34 × the peer (1.76) | ≤ 1.25 | **missed** |
| Handoffs/s at a 2 ms round trip | 1,972 | 300 | 1.02 × no fences (0.78) | ≥ 0.9 | met |
| First handoff after 10 s idle, µs | 849 | | 1.73 × a warm one (1.97) | ≤ 1.5 | **missed** |
| First handoff ever, µs | 1,453 | | 2.52 × a warm one, besides three round trips (2.86) | ≤ 2 | **missed** |

### Why the misses

- **Rate, latency and CPU.** Plain sockets, with no protocol at all, miss these too: 3,688 a second, 418 µs and 1.28 ms. About
  four fifths of our CPU time is inside `sendmsg` and `recvmsg`, and a copy costs more when it is spread over three cores: with
  `io_threads = 1` a handoff takes 0.68 of the peer's CPU. [Not copying](../05-lending-pages.md) was the other design. Made safe,
  it won on a crowded machine and lost for one pair.
- **Fetch-add.** Of 21.5 µs in a trace, 18 were in the kernel. The rest is two hops between the caller's core and the I/O
  thread's. [Three designs](../12-wakeups-again.md) that avoid a hop or a system call gained nothing that lasted.
- **Cold handoffs** pay for waking sleeping cores, one after another. Letting the caller wake the lanes took a fifth off. Keeping
  an idle connection's buffers, and dialling the lanes in parallel, [made no difference](../12-wakeups-again.md).

## Between two namespaces, at 11ebdc34

Commit 11ebdc34 with a cluster key, in turn with release 0.2.2, on 32 cores of an AMD EPYC (Zen 3), by [release 0.3's method](release-0.3.md#the-method). Medians of three runs, with ranges.

| | Stile | Stile 0.2.2 | Plain sockets | UCX | libfabric |
|---|---|---|---|---|---|
| A stream of 2 MiB blocks, GB/s | 18.4 (17.9-21.2) | 17.9 (16.9-19.4) | 17.4 (17.0-19.0) | 15.5 (15.4-16.2) | 19.1 (17.6-20.4) |
| ...with a fence between blocks | 10.1 (9.7-10.5) | 10.6 (10.5-11.0) | | | |
| CPU at both ends (Stile with fences), s/GB | 1.22 (1.21-1.23) | 1.95 (1.55-2.06) | 1.12 | 1.13 | 0.96 |
| Writing 8,192 scattered pages of 32 KiB, ms | 18.6 (17.2-20.6) | 36.1 (33.3-37.5) | 20.5 | 23.4 | 19.6 |
| ...reading them | 34.2 (30.2-37.3) | 51.9 (49.3-68.4) | 26.2 | 27.0 | 19.3 |
| Writing 8,192 pages of 4 KiB, ms | 4.84 (4.57-5.58) | 8.74 (7.75-9.28) | 2.86 | 9.78 | 3.93 |
| ...reading them | 6.16 (6.03-7.27) | 10.0 (9.27-10.9) | 3.60 | 9.03 | 5.04 |
| One 2 MiB block, µs | 543 (536-565) | 579 (509-610) | 172 | 208 | 179 |
| Longest pause when a link is cut, in six runs, ms | 6.6-23.5 | 3.3-12.2 | | | |

## Commit b60887cb

With a cluster key, in turn with release 0.2.2, between two namespaces on 32 cores of an AMD EPYC (Zen 3 or 4). UCX is 1.13 and libfabric 1.17. Medians and ranges, of three runs of each Stile and six of the others.

| | Stile | Stile 0.2.2 | Plain sockets | UCX | libfabric |
|---|---|---|---|---|---|
| A stream of 2 MiB blocks, GB/s | 18.8 (16.6-19.0) | 16.6 (15.5-19.5) | 18.7 (17.3-21.1) | 15.4 (14.9-15.7) | 17.5 (14.7-18.5) |
| ...with a fence between blocks | 12.0 (11.7-12.1) | 9.73 (6.93-10.5) | | | |
| CPU at both ends, s/GB | 1.15 (1.13-1.21) | 1.44 (1.19-1.46) | 1.05 (0.97-1.14) | 1.16 (1.14-1.16) | 1.05 (1.00-1.12) |
| ...with a fence between blocks | 1.47 (1.46-1.51) | 1.68 (1.38-1.95) | | | |
| Writing 8,192 scattered pages of 32 KiB, ms | 17.0 (15.6-19.4) | 36.5 (33.0-42.4) | 20.1 (18.4-21.5) | 22.5 (21.3-23.7) | 19.7 (17.6-20.8) |
| ...reading them | 19.9 (19.8-23.7) | 51.5 (49.8-55.3) | 24.5 (22.8-27.2) | 26.2 (23.2-27.1) | 19.0 (18.3-20.4) |
| Writing 8,192 pages of 4 KiB, ms | 4.67 (4.19-4.92) | 9.23 (8.18-9.96) | 2.95 (2.78-3.43) | 9.99 (9.74-11.3) | 4.13 (3.88-4.27) |
| ...reading them | 5.50 (4.77-5.71) | 8.45 (7.67-12.2) | 3.63 (3.36-3.80) | 9.47 (9.01-10.2) | 4.91 (4.85-5.36) |
| One 2 MiB block, µs | 593 (530-598) | 580 (555-595) | 174 (149-190) | 210 (198-231) | 177 (169-204) |
| Longest pause when a link is cut, in six runs, ms | 3.4-8.0 | 4.2-8.3 | | | |
