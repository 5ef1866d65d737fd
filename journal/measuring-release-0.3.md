# Measuring release 0.3

**Problem.** The README is for someone choosing between Stile, NIXL and Mooncake, and had figures for neither rival. [Its figures](older-figures/release-0.3.md#the-method) have the method. This entry has the targets, every run, and what went wrong.

Two kinds of virtual machine were used, of 32 cores each. Only the Zen 5 could have NIXL and Mooncake, which were built from source. Hosts of both kinds were busy at times; "stolen" is the share of CPU time that the host took. Every run of the final series is here; rehearsals and tuning are not.

## The targets

Medians of each round's ratio to plain sockets, unless a unit is given. Where there are two, they are Zen 3; Zen 5.

| | Target | Measured | |
|---|---|---|---|
| `free`: p99 under faults | 0.5 | 0.77 | missed |
| `free`: CPU | 1.5 | 2.20 | missed |
| A fenced train's rate | 0.75 | 0.61; 0.71 | missed |
| ...its CPU | 1.3 | 1.36; 1.40 | missed |
| ...with a release | 0.95, ahead of every library | 0.88; 0.74 | missed |
| ...by an outbox | 0.95 | 0.94 of the rate with a release | missed |
| 32 KiB pages: write | 1.15 | 0.98; 1.34 | met on Zen 3 only |
| ...read | 1.15 | 0.89; 1.73 | met on Zen 3 only |
| 4 KiB pages: write | 1.5 | 1.40; 1.94 | met on Zen 3 only |
| ...read | 1.5 | 1.51; 3.07 | missed |
| A lone block | 2.5 | 2.76; 3.83 | missed |
| `full`: CPU | 2.0 | 3.70 | missed |
| Eight senders, blocks a second | 10,000 | 7,404, or 8,494 by outboxes | missed |
| Encrypted, over signed | 0.75 | 0.92 | met |
| A cut rail's pause | 10 ms | 5.5 ms; 43 ms | met on Zen 3 only |
| `rails`, over the lane absent | 1.2 | 1.22 | missed |
| No other row is worse than in 0.2.2 | | Only `cores`' p99 is: 4.47 against 3.96, on a noisy machine | missed, within the noise |
| `short`: CPU | 1.5 | 1.56 | missed |
| `short`: p99 | 1.5 | 2.75 | missed |
| `cores`: keeps up, at this CPU | 1.35 | It keeps up, at 2.07 | missed |
| A cold train's CPU | 2.5 ms | 1.9 ms a train among 4,096 nodes, with the warm ones averaged in | met on that measure |
| 4,096 processes under port faults | 40,000 a second, no peer failed | 40,956, none | met |
| An idle peer | 16 KiB | In `scenario idle`, 13.6 KiB resident among 256 nodes on 16 Zen 5 cores, twice. But 30.6 in one run among 512, which connected over three times as fast | missed in that run, which is not explained |
| A node with 4,095 idle peers | 1% of a core | 0.008% with 511 | not measured at that size |
| 256 dead peers leave living ones | 90% of their rate | [49 to 72%](one-object-for-a-peer.md#what-dead-peers-must-cost), not measured again | missed |
| Half of 4,096 names are back in | 10 s | 7.3 s | met only with `GOGC=800`, or at the median with a longer lease |
| Failover is no slower than in 0.2.2 | | A cut: 5.5 ms against 5.2; 43 against 30. A dead port: 36 ms against 39 | met on Zen 3 only, within the noise; a cold peer's was not measured |
| [The three failures](older-figures/release-0.3.md#three-failures) | All | The stalled backlog ends 14 ms late, where 10 are allowed | missed |
| Separate machines | 320,000 a second, no living peer failed | [316,000, and a collapse after a split](older-figures/separate-machines.md), not measured again | missed |

## What went wrong, and what was chosen

- **Two series.** The first five rounds on the Zen 5, and three of a dying link, were noisy. So four more of each ran half an hour later, and the host took nothing from those. That all would be pooled was fixed beforehand.
- **Noise.** On the Zen 5 an unfenced stream ran at 3.5 GB/s with 11% stolen, and at 19 to 27 with 2%. Twelve NIXL agents kept 14 GB/s or more with 12% stolen. Our guess is that their threads never wait for each other, while ours apply adds in order. That has not been tested.
- **The picture** shows each system's run with the median pause, a rule fixed before the runs. Of the first three that was a ragged run at 8 GB/s. Of all seven it is a quiet one.
- **NIXL's failover** needs a TCP user timeout, or it waits for the link. On eight cores, 100 ms gave a pause of 330 ms, and 30 ms one of 250: the kernel's least retransmission timeout is the floor. So a row with that lowered was added.
- **Twelve NIXL agents first seemed to hang.** Standalone notifications in flight on the dead link were lost with no error, and the driver waited for them. It now looks at the block instead, and counts the loss. One agent, whose notifications are attached to its transfers, lost none in six runs, and 29 in the seventh.
- **Mooncake** with a 100 ms timeout and a caller that retries gave 88 wrong bytes in one trial, probably failed writes that landed late. Its documents say that such a write's outcome is unknown. So the README has its default. TENT was fastest with 48 connections: 14.6 GB/s, against 11.2 with 12 and 11.4 with 24, in one run each.
- **`./dev bench pair` gave its wide rivals one thread.** It took the threads that an idle node had started for the number of cores. They now get as many as Stile starts for a train. Its targets were set against one thread, are unchanged, and were mostly missed in a run at toy sizes.
- **Not explained:** `pair --via sockets --threads 12` moves only about 3,000 blocks a second on 32 cores, a third of what the other driver's sockets do. No ratio here uses it.

## Every run on the Zen 5

Commit ca05b7bc. Each cell has the runs in order.

| | GB/s | CPU at both ends, s/GB | 32 KiB pages: write, ms | read | 4 KiB pages: write, ms | read | One block, µs | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| Stile | 11.7 14.0 3.5 19.4 16.1 28.9 32.1 30.4 29.2 | 1.02 0.91 1.51 0.84 0.92 0.81 0.67 0.75 0.75 | | | | | | 5 4 11 2 6 0 0 0 0 |
| Stile, fenced | 16.5 9.1 7.3 17.3 16.9 22.8 23.4 23.3 21.6 | 1.01 1.05 1.19 0.91 0.93 0.81 0.79 0.81 0.86 | 15.4 31.0 23.7 14.2 14.8 13.2 12.6 12.6 13.6 | 16.8 31.8 49.7 19.2 24.3 16.5 13.4 18.7 18.4 | 4.7 5.9 10.6 4.8 4.9 4.5 3.7 4.2 4.3 | 5.9 10.1 10.0 5.2 7.6 5.6 4.6 5.1 5.7 | 466 456 506 437 402 400 400 391 387 | 0 1 2 0 1 0 0 0 0 |
| 0.2.2 | 7.9 6.5 9.4 18.5 13.2 22.9 24.8 23.0 24.7 | 1.45 1.38 1.36 1.20 1.19 1.09 1.03 1.09 1.06 | | | | | | 7 12 10 1 6 0 0 0 0 |
| 0.2.2, fenced | 7.7 8.8 7.4 8.8 9.5 12.3 13.1 12.8 11.9 | 2.2 2.0 2.5 1.94 1.80 1.69 1.43 1.46 1.87 | 25.7 25.0 21.3 22.4 23.2 21.4 20.2 21.5 19.2 | 90.2 96.1 143 63.2 67.4 77.2 73.4 62.4 81.8 | 9.1 8.5 11.1 8.2 9.0 8.4 8.1 8.6 8.1 | 10.2 9.1 11.1 9.6 9.6 8.9 8.7 8.6 8.8 | 737 704 762 722 770 682 667 559 683 | 1 1 1 1 1 0 0 0 0 |
| The baseline, fenced | 3.9 3.9 4.5 4.4 4.3 4.9 5.1 5.2 5.0 | 0.93 0.94 0.86 0.89 0.89 0.80 0.76 0.76 0.80 | 40.7 37.3 36.4 39.2 37.7 38.3 35.5 32.9 34.9 | 60.4 57.0 64.2 59.2 51.6 47.9 54.2 55.3 50.8 | 6.5 6.8 6.3 6.4 6.3 5.9 5.7 5.5 5.4 | 14.4 14.4 12.5 14.5 11.9 11.4 11.9 12.1 12.2 | 609 798 613 581 697 531 521 502 522 | 1 1 0 0 0 0 0 0 0 |
| NIXL, one agent | 2.7 2.9 2.8 2.9 2.8 3.7 3.2 4.3 3.1 | 0.63 0.60 0.61 0.62 0.59 0.48 0.53 0.44 0.55 | 159 185 133 190 124 108 145 151 115 | 150 169 122 173 144 104 140 139 126 | 90.3 95.2 83.5 104 98.3 75.1 89.0 77.4 68.2 | 85.9 104 94.2 109 81.2 75.7 98.8 79.7 74.7 | 652 770 772 781 776 617 708 689 725 | 0 0 0 0 0 0 0 0 0 |
| NIXL, 12 agents | 20.0 14.3 21.7 24.1 20.9 25.8 28.9 26.4 27.9 | 0.84 0.85 0.74 0.69 0.74 0.65 0.60 0.62 0.59 | 17.3 24.2 18.7 15.7 18.7 15.1 14.2 14.4 14.1 | 19.6 26.7 17.5 17.6 18.3 16.7 16.2 16.2 16.1 | 10.4 13.0 9.9 9.9 10.4 9.5 9.2 9.3 9.4 | 10.4 12.9 9.1 9.7 11.0 8.6 8.5 8.8 8.4 | 152 153 149 149 153 132 134 131 122 | 2 12 3 1 4 0 0 0 0 |
| UCX | 21.7 21.4 23.4 22.1 23.7 24.1 27.8 29.2 26.0 | 0.78 0.78 0.71 0.72 0.70 0.72 0.59 0.56 0.63 | 19.8 25.0 16.4 17.4 19.6 15.9 14.2 14.7 14.4 | 22.9 27.6 22.0 18.1 21.4 17.4 16.2 17.2 16.2 | 13.9 17.2 13.8 9.8 23.7 9.7 8.9 9.3 9.3 | 11.0 11.4 11.8 10.8 22.7 8.5 8.8 8.6 8.8 | 142 146 135 141 136 137 116 118 122 | 2 5 1 4 4 0 0 0 0 |
| libfabric | 22.7 22.3 24.7 24.7 23.7 25.1 26.7 26.8 26.3 | 0.75 0.72 0.67 0.68 0.71 0.68 0.62 0.62 0.65 | 13.8 12.0 12.0 14.7 12.6 12.9 11.9 10.8 11.4 | 13.7 12.5 12.5 13.8 12.7 13.6 11.6 11.3 11.8 | 3.7 3.6 3.4 3.9 3.4 3.3 3.2 3.3 3.3 | 4.3 4.2 4.1 4.8 3.9 3.9 3.7 3.8 3.8 | 128 131 126 117 157 130 104 106 112 | 1 7 1 1 1 0 0 0 0 |
| Mooncake, classic | 7.1 4.0 9.8 9.6 6.6 11.7 11.5 11.4 11.0 | 1.17 1.33 1.08 1.02 1.16 0.95 0.94 0.95 0.98 | 361 384 352 365 291 268 293 320 331 | 350 291 231 293 215 209 216 239 266 | 301 254 199 213 203 184 219 221 232 | 259 231 189 178 167 167 187 198 209 | 1330 1260 1580 1550 1410 1320 1270 1190 1350 | 1 4 0 1 2 0 0 0 0 |
| Mooncake, TENT | 7.0 5.3 15.4 16.3 12.0 18.9 18.9 18.9 18.4 | 1.43 1.53 1.06 1.04 1.13 0.95 0.92 0.93 0.95 | 218 172 188 146 152 93.6 141 145 147 | 424 168 162 104 145 142 128 148 144 | 453 155 152 150 148 134 132 144 128 | 341 149 145 144 146 135 134 146 97.3 | 5310 3110 1790 1650 2100 1690 1740 1660 1700 | 19 12 2 1 3 0 0 0 0 |
| Multipath TCP | 14.9 14.3 18.4 17.3 18.3 20.7 21.3 21.3 20.6 | 0.94 0.98 0.90 0.90 0.89 0.82 0.77 0.78 0.81 | 22.9 41.9 15.0 17.4 26.5 13.7 12.6 13.0 13.6 | 58.4 34.7 27.5 25.3 30.0 22.4 24.6 26.3 26.0 | 5.9 4.9 2.6 2.8 3.7 2.2 2.2 2.1 2.2 | 10.1 5.7 4.7 4.0 4.8 3.4 3.4 3.6 3.4 | 174 174 159 181 146 152 141 140 140 | 12 12 0 6 6 0 0 0 0 |
| Plain sockets | 15.7 23.8 26.6 27.3 26.1 30.6 30.1 29.5 30.6 | 0.75 0.74 0.67 0.70 0.66 0.57 0.59 0.60 0.57 | 18.1 13.9 11.0 12.9 11.0 9.8 10.3 9.4 10.6 | 14.0 12.4 11.6 14.8 12.7 9.5 10.1 9.5 10.7 | 3.8 3.6 2.1 3.4 2.6 1.83 1.90 1.90 1.74 | 2.7 3.2 1.95 3.4 2.2 1.84 1.72 1.77 1.70 | 7850 162 122 114 118 103 103 109 101 | 20 3 1 2 1 0 0 0 0 |

A link dies for 2 s under a stream:

| | Longest pause, ms | ...of those that begin within 0.3 s | GB/s before | GB/s while it is dead | Stolen, % |
|---|---|---|---|---|---|
| Stile | 24.4 24.1 11.2 3.5 7.0 9.1 5.6 | 15.8 24.1 2.9 3.5 3.2 2.5 2.6 | 10.1 8.2 26.8 29.7 30.6 28.4 29.9 | 4.9 7.4 22.4 29.3 30.6 29.2 28.5 | 11 8 2 0 0 0 0 |
| 0.2.2 | 20.9 27.4 10.5 94.4 4.0 12.5 4.0 | 5.1 9.8 4.0 94.4 3.1 12.5 4.0 | 13.5 11.1 21.7 23.5 25.6 25.3 25.6 | 10.2 7.6 22.6 23.3 24.3 22.5 24.8 | 9 9 2 0 0 0 0 |
| Stile, fenced | 65.0 45.1 37.8 15.2 99.3 8.6 13.8 | 65.0 18.1 37.8 15.2 99.3 7.8 13.8 | 10.0 8.0 20.2 23.7 22.1 24.8 22.6 | 11.0 5.2 19.2 22.1 21.3 23.2 23.2 | 4 5 1 0 0 0 0 |
| 0.2.2, fenced | 32.9 9.8 19.3 89.4 16.6 14.9 24.4 | 32.9 4.3 6.5 89.4 16.6 14.9 24.4 | 8.3 8.6 10.1 12.4 13.1 13.1 12.2 | 8.3 6.1 11.0 11.6 12.6 12.6 12.3 | 4 4 0 0 0 0 0 |
| NIXL, one agent, failover on | 277 272 273 276 272 271 288 | 277 272 273 276 272 271 288 | 3.2 3.7 3.2 3.2 4.0 3.0 4.3 | 3.2 2.7 2.8 2.9 2.9 2.8 3.7 | 0 0 0 0 0 0 0 |
| NIXL, 12 agents, failover on | 249 253 253 254 254 253 253 | 249 253 253 254 254 253 253 | 19.6 21.5 19.8 23.9 26.8 24.3 24.3 | 18.4 18.4 19.7 21.5 21.3 23.3 21.9 | 9 10 2 0 0 0 0 |
| The same, and the kernel tuned | 38.0 42.3 40.1 39.1 39.3 38.1 41.3 | 38.0 42.3 40.1 39.1 39.3 38.1 41.3 | 19.6 17.5 20.3 24.7 24.4 27.6 24.5 | 20.7 19.9 20.5 24.6 25.1 26.8 25.0 | 7 11 2 0 0 0 0 |
| Mooncake, TENT | 3930 3160 3130 3190 3130 3200 3170 | 3930 3160 3130 3190 3130 3200 3170 | 10.6 10.3 17.6 18.3 19.1 19.1 19.2 | 0.12 0.13 0.12 0.13 0.12 0.14 0.13 | 4 6 0 0 0 0 0 |
| The same, and the caller retries | 149 126 123 93.5 122 155 125 | 149 126 123 62.2 122 94.1 93.4 | 10.8 10.6 17.5 18.5 19.2 18.3 18.8 | 1.84 1.98 1.94 1.93 1.89 1.52 1.91 | 8 9 1 0 0 0 0 |
| Plain sockets | 3130 3170 3140 3140 3120 3130 3150 | 3130 3170 3140 3140 3120 3130 3150 | 23.8 10.9 26.9 30.6 30.8 29.6 29.3 | 0.42 0.45 0.34 0.28 0.30 0.28 0.28 | 10 15 3 0 0 0 0 |

A link dies for 5 s during 1 GiB, with every byte checked. These runs overlap. None had an error or a wrong byte.

| | Longest pause, ms | Stolen, % |
|---|---|---|
| Stile, fenced | 5.7 89.0 74.2 102 12.1 5.0 | 0 0 0 0 0 0 |
| 0.2.2, fenced | 34.7 25.0 83.1 34.7 4.9 5.0 | 0 0 0 0 0 0 |
| The baseline, fenced | 101 111 101 112 111 112 | 0 0 0 0 0 0 |
| NIXL, one agent | 6610 6610 6530 | 4 6 5 |
| NIXL, one agent, failover on | 272 275 271 | 4 7 7 |
| UCX | 6590 6620 6420 | 7 7 8 |
| libfabric | 6520 6450 6550 | 7 8 8 |
| Mooncake, classic | 6660 6500 6680 | 7 7 7 |
| Mooncake, TENT | 6580 6720 6660 | 6 6 5 |
| Multipath TCP | 195 201 225 | 5 5 5 |

## Every run on Zen 3

Seeds 1, 2 and 3, in turn. [The scoreboard's rows](../docs/internals/benchmarks.md#the-scoreboard) are ratios to their controls; `short` is trains of four 32 KiB blocks among 64 nodes. `pair` and eight senders are in blocks a second. No run had a wrong answer, or a failed handoff or peer.
0.2.2 takes no key in `pair`, `stall`, `kill` or `storm`, and has no outbox or encryption. Neither side has a key in `pull`, `slow` or `neighbour`.

The last code. From the namespace runs onward, 2 to 30% of its third round was stolen; otherwise 2% at most.

| | ca05b7bc | 0.2.2 |
|---|---|---|
| `free`: p99; CPU | 0.83 0.77 0.77; 2.20 2.31 2.05 | 1.04 0.94 0.90; 2.42 2.42 2.35 |
| `port` | 1.13 1.19 0.95 | 1.16 1.15 1.03 |
| `rails` | 1.22 1.56 1.22 | 1.22 1.43 1.39 |
| `slow` | 1.05 1.26 1.26 | 2.09 1.40 1.87 |
| `neighbour` | 0.98 1.04 0.89 | 1.21 1.08 1.02 |
| `stall`: others' p99; with no stall, ms | 4.57 4.44 5.03; 3.11 3.10 3.97 | 4.02 3.40 4.00; 2.52 3.69 3.74 |
| ...the backlog; with the lane absent, ms | 124.8 121.1 134.5; 106.9 112.8 120.1 | 114.2 116.0 128.9; 89.2 102.7 110.6 |
| `kill`: median recovery; slowest, ms | 3.87 3.16 3.75; 10.14 8.82 9.44 | 3.32 3.49 2.99; 9.28 9.31 9.22 |
| ...a port's median, ms; sent again, % | 34.0 36.4 36.4; 0 0 0 | 33.8 41.1 39.0; 11 9 14 |
| ...growth, MiB | 1.04 0 0 | 0.38 0 0 |
| 4,096 nodes: a second; CPU, s | 40952 40956 40956; 190 162 202 | |
| ...p50; p99, ms | 1.92 1.64 2.12; 107 21 43 | |
| Namespaces, fenced: GB/s; s/GB | 12.9 12.2 8.0; 1.39 1.40 1.51 | 9.4 11.1 8.4; 2.18 1.62 2.15 |
| ...with a release | 19.4 17.6 10.0; 1.18 1.21 1.33 | 15.5 16.9 13.8; 1.32 1.45 1.32 |
| ...plain sockets | 19.1 19.9 14.5; 1.04 1.03 1.03 | 21.5 20.3 19.1; 0.93 1.03 1.09 |
| 32 KiB pages: write; read, ms | 23.7 16.2 25.5; 22.7 19.2 29.9 | 30.6 35.4 40.0; 46.1 54.5 48.8 |
| ...plain sockets | 17.6 18.7 26.1; 25.4 22.6 26.1 | 20.3 22.5 18.3; 23.4 23.4 26.2 |
| 4 KiB pages: write; read, ms | 3.77 3.97 5.58; 5.19 5.27 7.04 | 9.52 8.37 7.74; 13.8 9.82 8.27 |
| ...plain sockets | 3.01 2.83 3.48; 3.47 3.49 3.85 | 2.88 2.80 3.32; 3.34 3.39 4.12 |
| One block; over plain sockets, µs | 479 470 460; 174 171 167 | 710 627 569; 166 168 199 |
| A cut's pause, ms | 5.8 4.7 5.5 | 5.2 4.7 5.2 |
| `pair --release`; encrypted | 8711 8315 3336; 7993 7868 2497 | |
| ...with no key | 8656 8363 3495 | 8548 8574 7977 |
| `pair`, fenced; by an outbox | 4819 3931 2513; 7836 8085 3143 | |
| ...fenced, with no key | 4574 4379 2533 | 5432 5130 3890 |
| ...its sockets, on 12 threads | 3008 3089 1944 | |
| Eight senders; by outboxes | 8451 7404 4058; 9989 8494 5426 | 8156 8256 6814 |
| `storm`: million fences a second, in; out | 2.66 2.53 2.10; 2.42 2.40 1.86 | |
| ...bulk p99 inward; with no storm, ms | 5.3 5.3 11.7; 5.5 6.4 5.6 | |
| ...outward | 7.3 5.5 10.9; 6.1 5.6 6.6 | |

The rows with no faults ran just before the last fixes to failover, on a machine that was noisy in every round, with up to 25% stolen. There `short`'s ratios under 1 only mean that the control was hit, so its target is judged by the next table.

| | e545f332 | 0.2.2 |
|---|---|---|
| `full`: p99; CPU | 1.01 0.94 1.02; 3.75 3.06 3.70 | 3.39 1.01 1.01; 10.0 4.80 4.70 |
| `cores`: p99; CPU | 8.75 4.47 4.42; 2.53 2.07 1.80 | 3.55 3.96 6.66; 2.01 2.17 2.17 |
| `short`: p99; CPU | 0.04 0.49 2.75; 0.82 1.40 1.56 | 0.02 2.97 3.37; 0.92 2.55 2.59 |
| `pull` | 1.05 1.05 1.05 | 1.08 1.05 1.04 |
| `storm`: million fences a second, in; out | 2.44 1.03 2.52; 2.14 1.75 2.86 | 2.29 2.82 3.11; 3.45 3.25 3.52 |
| ...bulk p99, in; out, ms | 5.8 338 5.8; 13.1 17.1 5.6 | 19.3 144 202; 7.0 5.2 5.9 |
| ...bulk rate kept inward, % | 100 92 100 | 100 94 93 |
| `pair --release`; encrypted | 8100 1660 10268; 7632 1898 7804 | |
| ...with no key | 8868 1669 9589 | 7545 8372 4702 |
| `pair`, fenced; by an outbox | 4420 1529 4474; 7821 2010 8282 | |
| ...fenced, with no key | 4605 2135 3211 | 4526 4627 4470 |
| ...its sockets, on 12 threads | 2904 2322 2899 | |
| Eight senders; by outboxes | 7657 5146 5893; 9428 6702 7089 | 8046 7931 6851 |

The baseline, 82e26e1, ran earlier still, on a quiet machine. It neither signs nor checksums its data. It has no release, batch of gets, outbox, encryption or shaped links, and none of the scale scenarios. Its own `replay` ran the same traces.

| | 12578b6a | The baseline |
|---|---|---|
| `pair`, fenced, with no key; with one | 4184 3932 4674; 4046 4543 4216 | 1759 1888 2085 |
| Eight senders; by outboxes | 7563 8605 8538; 8724 9805 10015 | 5343 5328 5859 |
| `short`: p99, ms; CPU, s | 1.68 1.52 1.44; 7.3 7.2 7.0 | 31.9 31.2 35.9; 12.9 11.5 11.6 |
| ...over plain sockets | 2.62 2.91 2.75; 1.56 1.66 1.53 | |
| `free`: p99, ms; CPU, s | 281 182 191; 83.0 77.0 71.2 | 340 195 246; 81.8 67.9 65.9 |
| ...over plain sockets | 0.95 0.84 0.75; 2.18 2.16 2.10 | |
| 4,096 names, `GOGC=800`: all back, s; etcd's cores | 7.3 6.9 7.4; 1.35 1.42 1.44 | |
| ...a lease of 20 s instead | 14.9 8.9 9.6; 0.99 1.12 1.23 | |

In a rehearsal, as a machine's first run, 4,096 nodes held their rate with a p99 of 181 ms. The idle peer's figures are of the same rehearsal of `scenario idle`, with 512 nodes, at commit 46315dd1.
