# Release 0.3

All of these figures are of TCP inside one virtual machine, so they measure cores and memory, and not a network. **That flatters Stile beside NIXL and Mooncake,** which are built for RDMA cards and GPUs.
Each is a median, with the range of all runs in brackets. The systems took turns, and no byte that was checked was wrong. [The journal](../measuring-release-0.3.md) has every run.

## The method

| | |
|---|---|
| Stile | Commit ca05b7bc, from before 0.3.0 was released, with a cluster key and the default settings. It signs every byte; the rivals neither sign nor checksum |
| Older Stiles | Release 0.2.2, and [the baseline](../00-the-baseline.md), whose key covers only the handshake |
| Machine | 32 cores of an AMD EPYC (Zen 5). **It was noisy:** its host took up to a fifth of the CPU time in some runs, which slowed Stile more than most rivals. [A second machine](#on-a-second-machine) was quieter |
| Network | Two namespaces with 16 cores each, joined by three `veth` links with an MTU of 9,000. Stile's fallback has a fourth |
| NIXL | 1.6 on UCX 1.25, both from their development branches. Engines run one agent a process; 12 agents, on a thread each, show what more it can do |
| Mooncake | 0.3.14's development branch. Its classic engine uses one link. Its newer TENT engine uses all three, and is the one in the README |
| The others | UCX 1.25, libfabric 2.6, the kernel's Multipath TCP and plain sockets. Like Mooncake, they are tuned and have up to 12 threads a side |
| The driver | It is not in this repository. `./dev bench pair` is the nearest that is |

## A stream of blocks

32 blocks of 2 MiB are in flight, and the receiver is told of each. Stile tells it by an add with release ordering. *Fenced* also makes each block wait for the one before, an order that the rivals do not keep. Nine runs each.

| | GB/s | CPU at both ends, s/GB |
|---|---|---|
| Stile | 19.4 (3.5-32.1) | 0.84 (0.67-1.51) |
| Stile, fenced | 17.3 (7.3-23.4) | 0.91 (0.79-1.19) |
| 0.2.2 | 18.5 (6.5-24.8) | 1.19 (1.03-1.45) |
| 0.2.2, fenced | 9.5 (7.4-13.1) | 1.87 (1.43-2.5) |
| The baseline, fenced | 4.5 (3.9-5.2) | 0.86 (0.76-0.94) |
| NIXL, one agent | 2.9 (2.7-4.3) | 0.59 (0.44-0.63) |
| NIXL, 12 agents | 24.1 (14.3-28.9) | 0.69 (0.59-0.85) |
| UCX | 23.7 (21.4-29.2) | 0.71 (0.56-0.78) |
| libfabric | 24.7 (22.3-26.8) | 0.68 (0.62-0.75) |
| Mooncake, classic | 9.8 (4.0-11.7) | 1.02 (0.94-1.33) |
| Mooncake, TENT | 16.3 (5.3-18.9) | 1.04 (0.92-1.53) |
| Multipath TCP | 18.4 (14.3-21.3) | 0.89 (0.77-0.98) |
| Plain sockets | 27.3 (15.7-30.6) | 0.66 (0.57-0.75) |

The ranges follow the host's noise. In the four rounds in which it took nothing, Stile ran at 0.99 of the rate of plain sockets, or 0.76 fenced.

## Pages, and a lone block

The time to move 8,192 scattered pages in one call, and for one block of 2 MiB to arrive. Nine runs each.

| | 32 KiB pages: write, ms | read | 4 KiB pages: write, ms | read | One block, µs |
|---|---|---|---|---|---|
| Stile | 14.2 (12.6-31.0) | 18.7 (13.4-49.7) | 4.7 (3.7-10.6) | 5.7 (4.6-10.1) | 402 (387-506) |
| 0.2.2 | 21.5 (19.2-25.7) | 77.2 (62.4-143) | 8.5 (8.1-11.1) | 9.1 (8.6-11.1) | 704 (559-770) |
| The baseline | 37.3 (32.9-40.7) | 55.3 (47.9-64.2) | 6.3 (5.4-6.8) | 12.2 (11.4-14.5) | 581 (502-798) |
| NIXL, one agent | 145 (108-190) | 140 (104-173) | 89.0 (68.2-104) | 85.9 (74.7-109) | 725 (617-781) |
| NIXL, 12 agents | 15.7 (14.1-24.2) | 17.5 (16.1-26.7) | 9.9 (9.2-13.0) | 9.1 (8.4-12.9) | 149 (122-153) |
| UCX | 16.4 (14.2-25.0) | 18.1 (16.2-27.6) | 9.8 (8.9-23.7) | 10.8 (8.5-22.7) | 136 (116-146) |
| libfabric | 12.0 (10.8-14.7) | 12.5 (11.3-13.8) | 3.4 (3.2-3.9) | 3.9 (3.7-4.8) | 126 (104-157) |
| Mooncake, classic | 331 (268-384) | 239 (209-350) | 219 (184-301) | 189 (167-259) | 1,330 (1,190-1,580) |
| Mooncake, TENT | 147 (93.6-218) | 145 (104-424) | 148 (128-453) | 145 (97.3-341) | 1,740 (1,650-5,310) |
| Multipath TCP | 15.0 (12.6-41.9) | 26.3 (22.4-58.4) | 2.6 (2.1-5.9) | 4.0 (3.4-10.1) | 152 (140-181) |
| Plain sockets | 11.0 (9.4-18.1) | 11.6 (9.5-14.8) | 2.1 (1.74-3.8) | 1.95 (1.70-3.4) | 114 (101-7,850) |

## When a link dies

Under the stream of blocks, a firewall silently drops everything on one link for two seconds. The pause is the longest time in which no block arrives, over the next four. A sender runs at most 96 blocks ahead of a missing one. Seven runs each; the last two columns are totals.

| | Longest pause, ms | GB/s before | GB/s while it is dead | Errors | Lost notifications |
|---|---|---|---|---|---|
| Stile | 9.1 (3.5-24.4) | 28.4 (8.2-30.6) | 28.5 (4.9-30.6) | 0 | 0 |
| 0.2.2 | 12.5 (4.0-94.4) | 23.5 (11.1-25.6) | 22.6 (7.6-24.8) | 0 | 0 |
| Stile, fenced | 37.8 (8.6-99.3) | 22.1 (8.0-24.8) | 21.3 (5.2-23.2) | 0 | 0 |
| 0.2.2, fenced | 19.3 (9.8-89.4) | 12.2 (8.3-13.1) | 11.6 (6.1-12.6) | 0 | 0 |
| NIXL, one agent, failover on | 273 (271-288) | 3.2 (3.0-4.3) | 2.9 (2.7-3.7) | 0 | 29 |
| NIXL, 12 agents, failover on | 253 (249-254) | 23.9 (19.6-26.8) | 21.3 (18.4-23.3) | 0 | 39 |
| The same, and the kernel tuned | 39.3 (38.0-42.3) | 24.4 (17.5-27.6) | 24.6 (19.9-26.8) | 0 | 44 |
| Mooncake, TENT | 3,170 (3,130-3,930) | 18.3 (10.3-19.2) | 0.13 (0.12-0.14) | 0 | 0 |
| The same, and the caller retries | 125 (93.5-155) | 18.3 (10.6-19.2) | 1.91 (1.52-1.98) | 4,610 | 0 |
| Plain sockets | 3,140 (3,120-3,170) | 29.3 (10.9-30.8) | 0.30 (0.28-0.45) | 0 | 0 |

- NIXL's failover is off by default. Here it is on, with `UCX_TCP_USER_TIMEOUT=30ms`; on the tuned kernel that is 10 ms, and the routes have `rto_min 5ms`. A block that has landed counts even if its notification is lost.
- Mooncake fails over between RDMA rails, which was not measured, but not between TCP ones. Where the caller retries, its timeouts are 30 ms. That is unsafe, since a write that has failed may still land.
- Stile's pauses here include the host's own stalls, and with a fence [the cost of fresh memory on this kind of machine](../staging-on-a-virtual-machine.md).

## On a second machine

This one has 32 Zen 3 cores, and could not run NIXL or Mooncake. Three runs each. Its host was busy during Stile's third, which gave most of the worst figures.

| | Stile | 0.2.2 | Plain sockets, six runs |
|---|---|---|---|
| A stream of blocks, GB/s | 17.6 (10.0-19.4) | 15.5 (13.8-16.9) | 19.5 (14.5-21.5) |
| ...fenced | 12.2 (8.0-12.9) | 9.4 (8.4-11.1) | |
| CPU at both ends, s/GB | 1.21 (1.18-1.33) | 1.32 (1.32-1.45) | 1.03 (0.93-1.09) |
| ...fenced | 1.40 (1.39-1.51) | 2.2 (1.62-2.2) | |
| 32 KiB pages: write, ms | 23.7 (16.2-25.5) | 35.4 (30.6-40.0) | 19.5 (17.6-26.1) |
| ...read | 22.7 (19.2-29.9) | 48.8 (46.1-54.5) | 24.4 (22.6-26.2) |
| 4 KiB pages: write, ms | 4.0 (3.8-5.6) | 8.4 (7.7-9.5) | 2.9 (2.8-3.5) |
| ...read | 5.3 (5.2-7.0) | 9.8 (8.3-13.8) | 3.5 (3.3-4.1) |
| One block, µs | 470 (460-479) | 627 (569-710) | 170 (166-199) |
| Longest pause when a link dies under 1 GiB of fenced blocks, ms | 5.5 (4.7-5.8) | 5.2 (4.7-5.2) | |

`stile-bench pair --depth 32` moves blocks over loopback. In 0.2.2 it takes no key.

| GB/s | Stile | 0.2.2 |
|---|---|---|
| `--release`: signed, which is the default | 17.4 (7.0-18.3) | |
| `--release --encrypt` | 16.5 (5.2-16.8) | |
| `--release --no-key`, which checksums instead | 17.5 (7.3-18.2) | 17.9 (16.7-18.0) |
| `--via inbox`: from an `Outbox`, signed | 16.4 (6.6-17.0) | |
| Eight senders into one node, by `replay --check stamps`: fenced and signed | 15.5 (8.5-17.7) | 17.1 (14.3-17.3) |
| ...from outboxes | 17.8 (11.4-20.9) | |

## Where Stile is behind

- A stream takes about a fifth more CPU time than over libfabric, UCX or 12 NIXL agents. It is also slower if it is fenced, or the host is noisy.
- A lone block takes about three times as long as over those.
- Pages take up to 1.5 times as long as over libfabric.
- Eight fenced senders into one node are no faster than in 0.2.2. On the first machine, a dead link paused a fenced stream for longer than in 0.2.2.
- When its host is short of cores, Stile can lose more than half of its rate.
- Among many nodes Stile takes [1.6 to 3.7 times the CPU time](../measuring-release-0.3.md#the-targets) of plain sockets, and most on congested links. Where long trains fill a machine, [its memory is the limit](../the-main-jobs-roofline.md), and they take about as long as over those.

## 4,096 nodes, and three failures

Each figure is the median of three runs, with the worst in brackets. They are of commit ca05b7bc, on one virtual machine with 32 Zen 3 cores, over loopback, with a key and every byte checked. No answer was wrong.

### 4,096 nodes

    stile-bench scenario fleet --nodes 4096 --scale 0.128 --block-bytes 32768 --seconds 10 --only run

4,096 processes that began with no connections sustained 40,950 handoffs of 32 KiB a second while three lanes a second failed, each toward all of a node's peers. That took 19 cores (20.2). A run of four handoffs took 1.9 ms (2.1) at the median and 43 ms (107) at p99, and no peer was reported as failed.

**There is less to spare than that suggests,** since connecting costs more once the cores are full. Older code [fell seconds behind](../a-fleet-of-4096.md#on-one-machine) in five runs of nine,
among them every first run on a new machine, and once reported a live peer as failed. None of the three runs above was a machine's first.

### Three failures

[The scenarios](../../docs/internals/benchmarks.md#stall-kill-and-storm) `stall`, `kill` and `storm` miss one target at the median, and three more in one run. Release 0.2.2 runs them with no key, and its `storm` is from another, noisier machine.

| | | Measured | Target | | 0.2.2 |
|---|---|---|---|---|---|
| A lane stalls for 50 ms under 60,000 operations | Other peers' p99 | 4.6 ms (5.0) | 4.7 ms (5.8): 1.2 times that with no stall, plus 1 ms | met | 4.0 ms (4.0) |
| | The backlog ends later than with that lane absent, by | 14 ms (18) | 10 ms | **missed** | 18 ms (25) |
| A lane dies with 3,000 unacknowledged | Until all are done, at the slowest of 100 | 9.4 ms (10.1) | 10 ms | met in two runs | 9.3 ms (9.3) |
| | Sent again, beyond what that lane had | none | none | met | none |
| | The same, when a port dies toward 511 peers | none | none | met | 11% (14%) |
| | The target's memory grows by | 0 (1.04 MiB) | 1 MiB | met in two runs | 0 (0.4 MiB) |
| 500 peers fence every 4 µs | Fences a second, when all flows inward | 2.5 million (2.1) | 2 million | met | 2.8 million (2.3) |
| | The same, outward | 2.4 million (1.9) | 2 million | met in two runs | 3.5 million (3.3) |
| | Control frames a fence | 0.03 | 0.1 | met | 0.03 |
| | Bulk traffic keeps, of its rate | 100% | 95% | met | 94% (93%) |
| | Its p99, inward | 5.3 ms (12) | 17 ms: three times that with no storm | met | 144 ms (202) |
| | The same, outward | 7.3 ms (11) | 18 ms | met | 5.9 ms (7.0) |
