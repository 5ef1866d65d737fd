# Real round trips

**Problem.** The timers were tuned on loopback, where a round trip is always about as short as the shortest. Between 16 virtual
machines, with plain sockets at 78 blocks a second each, it was 1 to 3 ms when idle and 18 to 93 ms at p99. The last section
is from such machines. The counts before it are from four network namespaces behind a delay line with a round trip of 2 ms,
one run each.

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

## Staging: left as it is

The guess was that reissues would be the cost of a real network. It is staging instead.

| An early put stays in its socket for | Staged | CPU, relative |
|---|---|---|
| **1 ms** | 40% | 1 |
| 10 ms | 19% | 1 |
| 100 ms | 0% | 0.9 |

Train times did not change. Probes queue behind a parked put, so this wait is added to every stall. A tenth of the CPU is not
worth 100 ms.

## On 16 machines

The [figures](../docs/scale.md#separate-machines) are from virtual machines whose network is tunnelled and varies. No timer was
changed after them. With no fault, no peer was given up; 1.3 to 1.5% of the bytes were reissued, five times as many as under the
delay line's hiccups, and 50 to 75 lanes were replaced in 20 s, among 480 endpoints. A split of 1.2 s failed nothing.

The staging experiment was repeated there, at commit 26bdf60:

| An early put stays in its socket for | Staged | Reissued | CPU, s | Train p50, ms | p99 |
|---|---|---|---|---|---|
| **1 ms** (two runs) | 53% | 1.5%, 1.3% | 42.0, 42.3 | 39 | 268, 267 |
| 10 ms | 37% | 1.0% | 41.3 | 40 | 252 |
| 100 ms | 2% | 0.5% | 38.3 | 43 | 266 |
| Plain sockets (two runs) | | | 20.8, 20.0 | 45 | 363, 318 |

Again it is a tenth of the CPU, so the decision stands. Two things are open:

- **Twice the CPU of plain sockets.** Staging is about 4 s of the 22 s between them. The rest was not profiled.
- **Lending does not pay on this network.** At commit d1f6a2d, lending everything took 52.6 s of CPU, and the default, which lent
  2%, took 45.9 s. That is also more than the 42 s of the earlier commit, a quarter of an hour before, while plain sockets went
  from about 20.4 s to 21.2 s. With everything lent and no fault, targets refused 56 connections, against none by default, and 122
  lanes were replaced, against 51. The likely cause is a seal broken by a needless reissue: the second copy completes, the caller
  refills its buffer, and the first is still on its way. The counter does not say why it refused. Nothing failed or was wrong.
