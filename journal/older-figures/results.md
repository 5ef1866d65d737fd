# Results

`./dev bench report` writes this page and its plots from the records.

**All of them are from before [the fixes](../bugs/README.md) of version 0.2**, and a verdict is of the commit named above it. The default of `zero_copy` was then `automatic`.
It is now `never`, which is the row "always copy". This note was added by hand, as were the verdicts "in doubt" and **missed since**, where [later runs](scale.md#later-runs) missed a target.

## One pair, beside plain sockets, UCX and libfabric

AMD EPYC, 32 cores, Linux 6.18, Stile 8d3c458, UCX 1.13.1, libfabric 1.17.0. Rounds: 5.

![The figures below, as bars](comparison.png)

### Figures: the median, and the worst in brackets

|  | Stile | its baseline | plain sockets | UCX | libfabric |
|---|---|---|---|---|---|
| 2 MiB handoffs a second, depth 8 | 3,854 (3,563) | 1,968 (1,725) | 3,688 (3,294) | 1,576 (860) | 1,613 (1,402) |
| One handoff, p50, µs | 499 (519) | 717 (762) | 418 (464) | 651 (1,106) | 754 (926) |
| CPU a handoff, both ends, ms | 1.43 (1.51) | 1.91 (2.18) | 1.28 (1.4) | 1.27 (2.32) | 1.1 (1.24) |
| Small fenced handoffs a second | 3.25 M (2.61 M) | 1.43 M (1.3 M) | 13.1 M (11 M) | 60,059 (41,159) | 57,768 (48,274) |
| Fetch-add round trip, p50, µs | 20.5 (24.2) | 29 (31.4) | 12 (13.6) | 14.5 (15.5) | 19.4 (23) |

### Targets; the peer is the better of UCX and libfabric

|  | Median | Worst | Target |  |
|---|---|---|---|---|
| Handoffs/s, over the peer's | 2.39 | 2.17 | ≥ 3 | **missed** |
| ...over plain sockets' | 1.01 | 0.776 | ≥ 0.9 | met (3 of 5 rounds meet it) |
| Handoffs/s with one I/O thread | 2,844 | 1,903 |  |  |
| ...the baseline's | 1,102 | 825 |  |  |
| ...over the peer's | 1.65 | 1.36 | ≥ 1.1 | met |
| Handoff p50, over the peer's | 0.751 | 0.818 | ≤ 0.45 | **missed** |
| CPU a handoff, over the peer's | 1.29 | 1.32 | ≤ 0.75 | **missed** |
| ...with one I/O thread | 0.677 | 0.8 |  |  |
| Small handoffs/s, over the peer's | 46.9 | 43.5 | ≥ 30 | met |
| Fetch-add p50, over the peer's | 1.34 | 1.76 | ≤ 1.25 | **missed** (1 of 5 rounds meet it) |
| Handoffs/s at a 2 ms round trip | 1,972 | 1,871 |  |  |
| ...the baseline's | 300 | 285 |  |  |
| ...over the same without fences | 1.02 | 0.779 | ≥ 0.9 | met (4 of 5 rounds meet it) |
| The first handoff after 10 s idle, µs | 849 | 878 |  |  |
| ...over a warm one | 1.73 | 1.97 | ≤ 1.5 | **missed** |
| ...the same for plain sockets | 1.15 | 1.41 |  |  |
| The first handoff ever, µs | 1,453 | 1,605 |  |  |
| ...less three round trips, over a warm one | 2.52 | 2.86 | ≤ 2 | **missed** (2 of 5 rounds meet it) |

## Trains, while lanes stall and die

AMD EPYC, 32 cores, Linux 6.18, Stile 8d3c458. Rounds: 5.

![The figures below, as bars](trains.png)

### 32 nodes, a fault every second; a seed for each round

|  | Median | Worst | Target |  |
|---|---|---|---|---|
| Train p99, ms | 511 | 681 |  |  |
| ...the baseline's | 942 | 1,445 |  |  |
| ...with no fault | 559 | 662 |  |  |
| Train p50, ms | 105 | 134 |  |  |
| ...the baseline's | 211 | 242 |  |  |
| Affected trains' p99, ms | 477 | 681 |  |  |
| ...the baseline's | 864 | 1,445 |  |  |
| ...with the lane cleanly absent | 510 | 668 |  |  |
| ...later than that by | 6 | 13 | ≤ 10 | met (4 of 5 rounds meet it) |
| Bystanders' p99, ms | 414 | 584 |  |  |
| ...the baseline's | 716 | 942 |  |  |
| ...over 1.2 × the p99 with no fault + 1 ms | 0.756 | 0.762 | ≤ 1 | met |
| Time in issuing calls, p99.9, µs | 101 | 121 |  |  |
| ...over that with no fault | 0.932 | 1.24 | ≤ 2 | met |
| CPU a handoff, filling and checking included, ms | 3.06 | 3.29 |  |  |
| ...the baseline's | 3.74 | 4.05 |  |  |
| Failed handoffs | 0 | 0 | ≤ 0 | met |
| Reissued with no fault, CPUs saturated, % | 0 | 0.0056 | ≤ 1 | met |

### A quiet pair's train of 8 blocks, one lane out for 50 ms, p50 in ms: the median, and the worst in brackets

|  | No fault | Killed | Stalled | Silently dropped |
|---|---|---|---|---|
| Stile | 4.04 (4.81) | 4.61 (5.09) | 7.06 (8.63) | 6.3 (6.89) |
| The baseline | 7.48 (9.28) | 7.49 (9.42) | 55.4 (56.6) | 1,075 (1,089) |

## Trade-offs

AMD EPYC, 32 cores, Linux 6.18, Stile 8d3c458. Rounds: 5.

![The figures below, as bars](trade-offs.png)

### Uneven trains, loopback: the median, and the worst in brackets

|  | p50, ms | p99, ms | p99 over the defaults' | CPU a handoff, ms | Reissued, % |
|---|---|---|---|---|---|
| the defaults | 156 (321) | 645 (1,270) | 1 (1) | 3.78 (4.1) | 0 (0.0058) |
| all-lane blocking flush | 382 (538) | 1,359 (2,425) | 2.12 (3.42) | 3.9 (4.19) |  |
| flush and queue | 204 (386) | 843 (1,629) | 1.28 (1.69) | 3.99 (4.25) |  |
| release, no fence | 145 (315) | 662 (1,184) | 0.932 (1.03) | 3.57 (4.04) |  |
| always copy | 235 (414) | 872 (1,496) | 1.28 (1.51) | 4.79 (4.86) |  |
| always lend pages | 158 (292) | 623 (1,178) | 1.02 (1.05) | 3.83 (3.89) |  |
| reissue after 5 + 5 ms | 153 (323) | 678 (1,267) | 0.985 (1.11) | 3.67 (4.01) | 0 (0) |
| reissue after 0.2 + 0.1 ms | 151 (316) | 641 (1,238) | 0.975 (1.07) | 3.75 (4) | 0 (0.0026) |

### Uneven trains, 2 ms round trip: the median, and the worst in brackets

|  | p50, ms | p99, ms | p99 over the defaults' | CPU a handoff, ms | Reissued, % |
|---|---|---|---|---|---|
| the defaults | 310 (436) | 818 (1,566) | 1 (1) | 4.12 (4.36) | 0.233 (0.359) |
| all-lane blocking flush | 1,182 (2,188) | 3,345 (8,241) | 4.22 (5.26) | 2.73 (3.12) |  |
| flush and queue | 832 (1,134) | 2,298 (6,876) | 3.93 (4.39) | 3.05 (3.43) |  |
| release, no fence | 295 (435) | 759 (1,584) | 0.955 (1.01) | 3.9 (4.13) |  |
| always copy | 433 (532) | 978 (1,644) | 1.13 (1.2) | 4.23 (4.98) |  |
| always lend pages | 309 (504) | 851 (1,511) | 0.965 (1.04) | 4.07 (4.46) |  |
| reissue after 5 + 5 ms | 342 (459) | 853 (1,663) | 1.02 (1.06) | 4.1 (4.51) | 0.0669 (0.113) |
| reissue after 0.2 + 0.1 ms | 382 (442) | 920 (1,650) | 1.01 (1.12) | 4.05 (4.77) | 0.477 (0.651) |

### 8 blocks through a 50 ms stall, loopback: the median, and the worst in brackets

|  | p50, ms | p99, ms |
|---|---|---|
| the defaults | 6.92 (7.22) | 9.49 (9.73) |
| flush and queue | 7.37 (7.76) | 8.96 (9.88) |
| reissue after 5 + 5 ms | 10.4 (14.7) | 15.2 (17.1) |
| reissue after 0.2 + 0.1 ms | 6.79 (7.05) | 9.62 (10) |
| lane absent | 4.18 (4.5) | 5.02 (5.8) |

### 8 blocks through a 50 ms stall, 2 ms round trip: the median, and the worst in brackets

|  | p50, ms | p99, ms |
|---|---|---|
| the defaults | 15.5 (15.8) | 19.7 (21.6) |
| flush and queue | 35.2 (36.7) | 39.4 (47.7) |
| reissue after 5 + 5 ms | 19.4 (19.9) | 24.9 (28.1) |
| reissue after 0.2 + 0.1 ms | 14.6 (15) | 18.3 (19.9) |
| lane absent | 11 (11.6) | 16.9 (17) |

## Scale

AMD EPYC, 32 cores, Linux 6.18, Stile a3a89bd. Rounds: 5.

![The figures below, as bars](scale.png)

### `stall`: a lane stalls for 50 ms under a backlog

|  | Median | Worst | Target |  |
|---|---|---|---|---|
| Operations outstanding | 65,802 | 65,769 | ≥ 60,000 | met |
| Other peers' p99, ms | 1.92 | 2.88 |  |  |
| ...in the control | 1.83 | 1.84 |  |  |
| ...over 1.2 × that + 1 ms | 0.618 | 0.895 | ≤ 1 | **missed since** |
| ...with the all-lane blocking flush, ms | 157 | 177 |  |  |
| The backlog ends, ms | 150 | 181 |  |  |
| ...with the lane cleanly absent | 164 | 176 |  |  |
| ...later than that by | -17.4 | 4.9 | ≤ 10 | met |

### `kill`: a lane is reset 100 times, and then a port toward 511 peers

|  | Median | Worst | Target |  |
|---|---|---|---|---|
| Operations unacknowledged, at least | 6,209 | 6,209 | ≥ 3,000 | met |
| From the reset until all are done, p50, ms | 1.57 | 1.64 |  |  |
| ...in the control | 0.947 | 1.1 |  |  |
| ...the slowest of the 100 | 5.46 | 5.84 | ≤ 10 | met |
| Operations sent again beyond those on the lane, at most, % | 0 | 7.39 | ≤ 0 | met (4 of 5 rounds meet it) |
| Results that the target keeps after a round, at most | 1 | 1 |  |  |
| Its memory's growth over the last 50 rounds, MiB | 0 | 0.332 | ≤ 1 | met |
| A port dies: all are done, p50, ms | 34.8 | 36.4 |  |  |
| ...in the control | 8.07 | 10.6 |  |  |
| ...sent again beyond those on the port, at most, % | 0.543 | 1.58 | ≤ 0 | **missed** |

### `storm`, inward: 500 peers fence beside bulk traffic

|  | Median | Worst | Target |  |
|---|---|---|---|---|
| Bulk blocks/s | 2,242 | 2,083 |  |  |
| ...over the control's | 1 | 1 | ≥ 0.95 | met |
| Their p99, ms | 2.88 | 34 |  |  |
| ...over the control's | 0.908 | 9.75 | ≤ 3 | **missed since** |
| ...the same in the storm's second half | 0.861 | 1.19 |  |  |
| ...the same when the 500 have cores of their own | 1.23 | 1.69 | ≤ 3 | met |
| ...in the second half, after the hub was stopped for 300 ms | 1.02 | 1.03 | ≤ 3 | met |
| Million fences/s | 5.97 | 5.41 | ≥ 2 | met |
| Control frames a fence | 0.0049 | 0.0052 | ≤ 0.1 | met |
| The slowest peer's rate, over the mean | 0.938 | 0.929 | ≥ 0.5 | met |

### `storm`, outward: 500 peers fence beside bulk traffic

|  | Median | Worst | Target |  |
|---|---|---|---|---|
| Bulk blocks/s | 1,833 | 1,701 |  |  |
| ...over the control's | 1 | 1 | ≥ 0.95 | met |
| Their p99, ms | 2.88 | 3.54 |  |  |
| ...over the control's | 0.903 | 1.06 | ≤ 3 | met |
| ...the same in the storm's second half | 0.828 | 0.901 |  |  |
| ...the same when the 500 have cores of their own | 1.02 | 1.28 | ≤ 3 | met |
| ...in the second half, after the hub was stopped for 300 ms | 0.951 | 1.97 | ≤ 3 | met |
| Million fences/s | 3.95 | 3.48 | ≥ 2 | met |
| Control frames a fence | 0.0056 | 0.006 | ≤ 0.1 | met |
| The slowest peer's rate, over the mean | 0.961 | 0.931 | ≥ 0.5 | met |

### `mesh`: 512 nodes, any to any, lanes flapping

|  | Median | Worst | Target |  |
|---|---|---|---|---|
| 256 KiB handoffs/s, of 40,000 offered (95% is keeping up) | 39,533 | 38,055 | ≥ 38,000 | met |
| The last train ends this long after it was due, ms | 147 | 183 |  |  |
| Train p99, ms | 373 | 609 |  |  |
| ...without faults | 374 | 486 |  |  |
| 2 MiB handoffs/s, overloaded | 6,797 | 6,606 |  |  |
| ...by plain sockets, without faults | 6,550 | 5,822 |  |  |
| ...the ratio | 1.04 | 1.03 | ≥ 0.8 | met |
| CPU for a 256 KiB handoff, µs | 522 | 530 |  |  |
| ...over that among 8 nodes | 1.17 | 1.2 | ≤ 1.3 | met |
| CPU for a 2 MiB handoff, at 2,000 a second, µs | 2,519 | 3,127 |  |  |
| ...over that among 8 nodes | 1.13 | 1.36 | ≤ 1.3 | met (4 of 5 rounds meet it) |
| Peer failures | 0 | 0 | ≤ 0 | met |

### `hot`: 200 senders, one receiver

|  | Median | Worst | Target |  |
|---|---|---|---|---|
| The last burst of 1,000 blocks, one every 400 ms, takes, ms | 232 | 301 | ≤ 400 | met |
| Train p99 in bursts, ms | 331 | 368 |  |  |
| ...at random times | 19 | 22.6 |  |  |
| Peak handoffs/s, from 8 senders | 4,254 | 3,754 |  |  |
| Offered twice that by 200 | 4,314 | 3,998 |  |  |
| ...the ratio | 1 | 0.94 | ≥ 0.9 | met |
| ...the largest sender's share over the least | 1.1 | 1.11 | ≤ 2 | **missed since** |
| ...the receiver's memory besides its pool, MiB | 16.6 | 16.7 |  |  |
| ...TCP's buffers at both ends, MiB | 1,497 | 1,582 |  |  |

### `idle`: 512 nodes, every pair connected

|  | Median | Worst | Target |  |
|---|---|---|---|---|
| Cores in all | 0 | 0.0001 | ≤ 1 | met |
| ...never connected | 0 | 0 |  |  |
| Resident KiB for each peer, median node | 14.7 | 16.5 | ≤ 16 | [in doubt](scale.md#512-nodes-on-one-machine) |
| ...the worst node | 18.2 | 21.3 | ≤ 16 | **missed** |
| ...still allocated, the worst node | 9.97 | 9.99 |  |  |
