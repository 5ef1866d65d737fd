# Real round trips

**Problem.** The timers were tuned on loopback, where a round trip is always about as short as the shortest. Between 16 virtual
machines, with plain sockets at 78 blocks a second each, it was 1 to 3 ms when idle and 18 to 93 ms at p99. Stile itself has not
run there. The counts below are from four network namespaces behind a delay line with a round trip of 2 ms, one run each.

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
