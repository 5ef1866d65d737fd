# Measuring release 0.4.1

**Problem.** The manual's figures were of code from before 0.4.0, and nobody had added up what this release's fixes cost.

"0.4.1" is commit afb9db89, "0.4.0" is ea3e00eb, and the baseline is 82e26e1. Each has its own benchmark programs. There were three sittings, each on a fresh virtual machine with 32 AMD EPYC cores that ran nothing else, though its host has other tenants.
In each, the older commit and 0.4.1 ran in turn, three times, with seeds 1 to 3. The older always went first. [The manual](../docs/performance.md#the-method) has the rest of the method.
Every run is here, in order, and none was repeated or dropped. No answer was wrong, and no handoff failed.

## What the fixes cost

| Over 5% worse than 0.4.0 | 0.4.0 | 0.4.1 | How sure |
|---|---|---|---|
| `port`: p99 while lanes fail, ms | 171 | 191 | In every run, and so is its ratio |
| `rails`: the same | 302 | 377 | The ranges overlap. Its ratio is 3% worse |
| `neighbour` | 1.35 | 1.54 | The ranges overlap |
| `slow` | 1.12 | 1.25 | The ranges overlap, and 0.4.1 has the best run too |
| Weights to 16 receivers on loopback, ms | 197 | 243 | In every run, with 15% more CPU time. On links of 1 Gbit/s it is 4%, also in every run |
| The worst of seven pauses when a link dies, ms | 4.9 | 6.1 | The ranges overlap. The worst of all 42 is level, and the median is better |
| `cores`: p99, ms | 45 | 51 | The ranges overlap, and its ratio is better |
| Mooncake's API: a write of 256 pages of 64 KiB, ms | 3.4 | 3.8 | Inside the old range. So is a read of 4 KiB, at 219 µs against 189 |
| `pair --depth 8`: CPU a block, ms | 2.49 | 2.67 | The ranges overlap |

**None of these was traced.** The first three time failovers, which [the new search](the-new-search.md) has changed, and [it had shown in `port`](a-cold-train-at-full-size.md#on-one-machine). That is a guess. Nothing earlier had shown the cost to weights.

The main job is level in time and CPU. Its p99 over plain sockets' is 0.90 against 0.89. Its CPU ratio is 5% worse, though its own CPU time is 2% lower. The rest is level or better, mostly within the noise: three runs can show only a large change.

**The main job's p99 depends on the sitting.** In the first it was 0.83 to 1.04 of one plain socket's, and in the third 0.96 to 1.39, on the same traces. In the third it was longer than the baseline's in each round, by 10 to 39%, and took a third more CPU time. The baseline signs nothing.
0.4.0 did not run there, so it is not known whether it would have done better. The host made that sitting's first run of 0.4.1 wait the most: 56 core-seconds, against 1 to 9 in the first sitting's shorter runs. The manual pools all six.

## What was not measured

- **NIXL, Mooncake, UCX and libfabric themselves.** No script here installs the first two. The manual keeps [0.4's figures](measuring-release-0.4.md#every-run-beside-the-rivals) and picture, beside the Stile of that sitting.
- **A dead link under a released stream.** The pause is now from `stile-bench scenario cut`, so that anyone can repeat it, and that always fences. It watches 100 ms, where 0.4's sitting watched four seconds, so their worst pauses do not compare.
- **0.4.0 in `stall`, `kill`, `storm` and among 4,096 processes,** for lack of time. `kill` also warms up differently now. Nor were `mix`, `names` or separate machines run again.

## Against 0.4.0

"Worse by" divides the medians so that over 1 is worse, and is bold from 1.06. `free` and `short` are of the first sitting, and the other rows of the second.

| | 0.4.0 | 0.4.1 | Worse by |
|---|---|---|---|
| `free`: a train's median, ms | 54.8 51.5 44.9 | 54.6 49.8 40.6 | 0.97 |
| `free`: p99, ms | 265 192 219 | 291 191 201 | 0.92 |
| `free`: CPU a handoff, ms | 3.85 3.96 4.05 | 3.88 4.03 3.72 | 0.98 |
| `free`: p99, over plain sockets' | 0.89 0.64 0.89 | 1.04 0.90 0.83 | 1.01 |
| `free`: CPU, over plain sockets' | 2.20 2.25 2.17 | 2.22 2.32 2.31 | 1.05 |
| `short`: a train's median, ms | 0.72 0.79 0.79 | 0.77 0.81 0.74 | 0.98 |
| `short`: p99, ms | 1.54 1.71 1.72 | 1.77 1.84 1.67 | 1.03 |
| `short`: CPU a handoff, ms | 0.25 0.27 0.28 | 0.26 0.27 0.25 | 0.93 |
| `short`: p99, over plain sockets' | 2.84 2.90 3.17 | 2.92 2.79 2.70 | 0.96 |
| `short`: CPU, over plain sockets' | 1.63 1.68 1.78 | 1.56 1.43 1.53 | 0.91 |
| `port`: a train's median, ms | 49.2 51.2 52.3 | 54.1 52.1 52.0 | 1.02 |
| `port`: p99, ms | 173 168 171 | 192 190 191 | **1.12** |
| `port`: CPU a handoff, ms | 4.73 4.94 5.14 | 6.87 5.12 5.00 | 1.04 |
| `port`: p99, over that with the lane absent | 1.14 0.91 1.04 | 1.27 1.17 1.20 | **1.16** |
| `rails`: a train's median, ms | 67.3 76.7 75.2 | 69.4 71.5 78.8 | 0.95 |
| `rails`: p99, ms | 294 302 324 | 299 382 377 | **1.25** |
| `rails`: CPU a handoff, ms | 4.55 4.92 5.08 | 4.96 5.59 4.71 | 1.01 |
| `rails`: p99, over that with the lane absent | 1.35 1.56 1.53 | 1.37 1.88 1.59 | 1.03 |
| `full`: p99, ms | 6,248 7,286 5,424 | 6,286 7,079 5,390 | 1.01 |
| `full`: CPU a handoff, ms | 8.00 9.11 8.65 | 7.95 7.91 7.46 | 0.91 |
| `full`: p50, over plain sockets' | 1.06 1.12 1.07 | 1.08 1.10 1.08 | 1.02 |
| `full`: p99, over plain sockets' | 1.02 0.99 1.08 | 0.95 1.01 1.04 | 0.99 |
| `full`: CPU, over plain sockets' | 3.16 3.11 3.33 | 3.15 3.16 3.07 | 1.00 |
| `cores`: p99, ms | 36.9 87.2 44.8 | 51.1 51.6 33.7 | **1.14** |
| `cores`: CPU a handoff, ms | 2.57 2.80 2.88 | 2.81 2.83 2.59 | 1.00 |
| `cores`: p99, over plain sockets' | 4.35 8.05 4.54 | 2.86 4.95 2.43 | 0.63 |
| `cores`: CPU, over plain sockets' | 2.12 1.99 2.25 | 2.07 2.21 1.79 | 0.97 |
| `pull`: time, over what the links need | 1.13 1.14 1.13 | 1.13 1.12 1.12 | 1.00 |
| `slow`: time, over that with the lane dead | 1.06 1.26 1.12 | 1.25 0.99 1.38 | **1.11** |
| `neighbour`: a failover, over one with no slow peer | 1.44 1.28 1.35 | 1.35 1.69 1.54 | **1.14** |

The plain sockets of `free` had these, beside 0.4.0 and then beside 0.4.1:

| | A train's median time, ms | p99, ms | CPU a handoff, ms |
|---|---|---|---|
| Beside 0.4.0 | 52.4 51.8 51.9 | 299 300 245 | 1.75 1.76 1.87 |
| Beside 0.4.1 | 56.2 52.1 48.0 | 280 213 242 | 1.75 1.74 1.61 |

Between two namespaces. The first three runs are of the first sitting, and the rest of the second.

| | 0.4.0 | 0.4.1 | Worse by |
|---|---|---|---|
| Released: a stream, GB/s | 19.6 18.9 16.7 15.0 16.1 17.9 18.0 15.2 16.4 | 18.2 17.3 18.3 16.2 19.1 17.0 16.1 18.8 19.0 | 0.92 |
| Released: its CPU, s/GB | 1.10 1.12 1.23 1.25 1.21 1.26 1.18 1.23 1.22 | 1.15 1.16 1.16 1.24 1.10 1.23 1.28 1.12 1.11 | 0.94 |
| Released: 32 KiB pages: write, ms | 20.1 19.3 20.9 18.7 18.5 17.8 19.2 20.4 18.8 | 20.0 18.2 19.4 19.5 19.2 20.8 21.1 19.4 20.1 | 1.02 |
| Released: 32 KiB pages: read, ms | 21.9 21.6 22.7 22.2 23.8 22.3 20.6 24.8 25.8 | 20.7 24.8 23.8 22.6 20.3 25.7 22.8 21.4 22.9 | 1.02 |
| Released: 4 KiB pages: write, ms | 4.77 3.77 4.57 4.79 4.38 4.37 4.21 4.39 5.05 | 4.37 4.37 4.31 4.61 4.42 4.98 5.03 4.18 4.15 | 1.00 |
| Released: 4 KiB pages: read, ms | 6.19 6.23 5.62 5.93 6.07 4.66 5.83 4.87 5.60 | 5.23 5.58 5.71 5.40 4.80 6.08 6.53 5.38 5.00 | 0.93 |
| Released: one block, µs | 610 540 500 621 610 433 437 588 630 | 511 497 488 550 525 643 519 592 479 | 0.88 |
| Fenced: a stream, GB/s | 10.8 10.8 10.6 10.6 10.3 11.7 11.2 7.08 10.9 | 9.78 9.63 11.6 10.4 11.1 9.99 8.83 11.6 11.4 | 1.03 |
| Fenced: its CPU, s/GB | 1.32 1.37 1.39 1.33 1.35 1.31 1.43 1.35 1.32 | 1.38 1.41 1.37 1.42 1.40 1.42 1.46 1.39 1.36 | 1.04 |
| Fenced: 32 KiB pages: write, ms | 17.9 20.1 20.6 20.9 20.4 19.4 17.1 31.7 19.3 | 18.1 20.7 18.7 19.6 18.6 18.8 20.2 17.6 18.2 | 0.93 |
| Fenced: 32 KiB pages: read, ms | 23.7 23.2 24.2 24.6 24.9 21.0 24.4 30.2 25.1 | 20.8 26.0 21.6 24.1 22.8 25.8 25.3 23.8 25.1 | 0.99 |
| Fenced: 4 KiB pages: write, ms | 3.76 4.51 4.00 4.53 4.39 3.86 3.99 4.91 4.36 | 3.57 4.20 3.44 3.73 3.94 4.33 4.64 3.76 4.10 | 0.90 |
| Fenced: 4 KiB pages: read, ms | 4.67 4.91 4.67 4.95 4.85 4.92 4.60 5.83 5.85 | 4.77 5.11 5.84 4.65 4.67 5.27 5.52 4.53 4.81 | 0.98 |
| Fenced: one block, µs | 553 643 543 572 562 422 511 586 609 | 479 515 569 473 498 702 594 594 482 | 0.92 |
| A dead link: the median pause of seven cuts, ms | 3.84 3.22 3.98 3.37 3.75 4.06 | 3.61 3.44 3.36 3.71 3.32 3.75 | 0.93 |
| ...the worst, ms | 4.89 4.42 4.91 7.78 4.61 4.87 | 4.80 6.91 7.02 5.32 7.63 4.82 | **1.25** |
| ...the median with no cut, ms | 1.71 3.21 2.05 2.10 1.77 1.52 | 1.27 2.13 0.95 1.33 2.56 1.10 | 0.68 |
| ...the worst with no cut, ms | 3.06 3.72 3.02 3.57 3.17 3.01 | 3.48 3.51 3.54 2.39 3.23 3.24 | **1.08** |

| Plain sockets | Every run |
|---|---|
| A stream, GB/s | 20.2 19.8 18.7 17.5 17.7 20.2 17.8 18.8 19.5 18.1 17.1 18.2 16.9 17.5 18.0 17.7 18.8 18.8 |
| Its CPU, s/GB | 0.98 0.95 1.01 1.06 1.05 0.86 1.06 1.00 1.00 1.04 1.14 1.01 1.12 1.07 0.98 1.03 0.96 1.04 |
| 32 KiB pages: write, ms | 21.1 20.8 23.9 21.4 21.7 27.0 21.6 24.3 18.9 22.0 22.5 22.1 20.9 22.5 24.9 20.2 18.4 20.2 |
| 32 KiB pages: read, ms | 26.0 25.3 25.0 26.6 26.6 30.3 25.1 26.7 25.8 27.4 30.1 28.0 32.6 27.3 26.0 26.4 27.6 25.6 |
| 4 KiB pages: write, ms | 4.40 2.88 2.94 3.12 3.01 3.94 3.53 3.45 3.10 2.78 3.57 2.92 3.17 3.67 3.50 3.04 2.95 3.05 |
| 4 KiB pages: read, ms | 3.71 3.74 3.69 3.98 3.75 3.66 3.75 3.68 3.64 3.61 3.74 3.69 4.13 4.45 3.65 3.65 3.49 3.95 |
| One block, µs | 172 177 185 176 181 184 156 194 166 168 181 160 181 205 199 167 182 175 |

`stile-bench pair`, for 1.5 s, in the second sitting:

| | 0.4.0 | 0.4.1 | Worse by |
|---|---|---|---|
| `--depth 32 --release`, GB/s | 16.8 18.0 17.0 | 16.8 13.6 18.8 | 1.02 |
| ...`--encrypt`, GB/s | 15.0 16.0 15.5 | 15.2 12.0 16.4 | 1.02 |
| `--depth 32 --via inbox`, GB/s | 15.4 15.9 16.0 | 15.8 14.2 16.6 | 1.01 |
| `--depth 8`, which is fenced, GB/s | 9.31 9.54 9.62 | 9.08 8.84 9.62 | 1.05 |
| ...`--movers`, GB/s | 10.9 11.2 11.5 | 13.1 12.5 15.0 | 0.85 |
| `--depth 1`: a lone block, µs | 719 637 600 | 614 612 584 | 0.96 |
| `--op small --depth 1`, µs | 25.2 24.9 24.7 | 25.1 23.5 19.6 | 0.94 |
| `--op small --depth 64`, thousands a second | 1,042 990 688 | 751 1,146 1,190 | 0.86 |
| CPU a block, ms: `--release` | 2.80 2.81 2.80 | 2.87 2.95 2.77 | 1.02 |
| CPU a block, ms: `--encrypt` | 3.43 3.36 3.36 | 3.43 3.62 3.37 | 1.02 |
| CPU a block, ms: `--via inbox` | 2.88 2.93 2.81 | 2.95 3.02 2.88 | 1.02 |
| CPU a block, ms: `--depth 8` | 2.58 2.49 2.46 | 2.67 2.69 2.46 | **1.07** |
| CPU a block, ms: `--movers` | 0.85 0.86 0.80 | 0.82 0.84 0.72 | 0.96 |

Python, with `STILE_MOVERS=0`, in the second sitting:

| | 0.4.0 | 0.4.1 | Worse by |
|---|---|---|---|
| `put_pages`, GB/s | 15.8 16.0 12.2 | 16.0 14.6 17.4 | 0.99 |
| `get_pages`, GB/s | 13.5 11.6 9.82 | 13.1 12.2 14.4 | 0.89 |
| `push`, GB/s | 14.1 15.9 11.2 | 15.7 14.3 16.9 | 0.90 |
| `pull`, GB/s | 13.4 12.1 10.2 | 12.6 11.7 14.4 | 0.96 |
| NIXL's API: `WRITE`, GB/s | 10.2 10.3 9.37 | 10.3 9.97 11.3 | 0.98 |
| NIXL's API: `READ`, GB/s | 11.7 10.9 9.71 | 12.1 11.2 12.8 | 0.90 |
| NIXL's API: two senders of 1 KiB pages, µs | 302 436 379 | 400 384 335 | 1.01 |
| Mooncake's API: two senders of 256 B slices, ms | 71.3 90.3 84.3 | 78.6 80.5 76.4 | 0.93 |
| An `Outbox` of 2 MiB blocks, GB/s | 12.9 11.6 11.4 | 12.7 12.0 13.1 | 0.92 |
| Raw puts of 2 MiB with a release, GB/s | 13.3 12.4 11.1 | 13.3 12.5 13.7 | 0.93 |
| Python's pair, fenced, handoffs a second | 4,148 4,089 3,915 | 3,903 3,778 4,236 | 1.05 |
| 128 MiB of weights to 16 receivers, ms: on links of 1 Gbit/s | 1,170 1,174 1,172 | 1,204 1,226 1,216 | 1.04 |
| The same on loopback, ms | 197 209 195 | 264 243 214 | **1.23** |
| ...CPU of each receiver, ms | 241 253 253 | 306 291 268 | **1.15** |
| Mooncake's API: write 4 KiB, µs | 267 150 234 | 131 165 108 | 0.56 |
| Mooncake's API: read 4 KiB, µs | 154 189 254 | 150 220 219 | **1.16** |
| Mooncake's API: write 4 KiB, asynchronously, µs | 229 292 282 | 212 219 303 | 0.78 |
| Mooncake's API: write 1,024 of 4 KiB, µs | 1,704 2,132 1,866 | 1,674 1,868 1,627 | 0.90 |
| Mooncake's API: read 1,024 of 4 KiB, µs | 1,445 1,360 1,706 | 1,705 1,410 1,298 | 0.98 |
| Mooncake's API: write 512 of 16 KiB, µs | 2,234 2,436 2,612 | 2,774 2,318 2,516 | 1.03 |
| Mooncake's API: write 256 of 64 KiB, µs | 3,256 3,419 4,053 | 3,819 3,856 3,311 | **1.12** |
| Mooncake's API: read 256 of 64 KiB, µs | 3,576 4,362 3,915 | 3,883 3,876 3,655 | 0.99 |
| Mooncake's API: write 2 MiB, µs | 724 743 758 | 659 651 638 | 0.88 |
| Mooncake's API: write 64 MiB, µs | 6,729 6,934 6,812 | 6,849 6,548 6,913 | 1.01 |
| Mooncake's API: read 64 MiB, µs | 5,945 7,906 7,126 | 7,542 6,102 5,718 | 0.86 |
| Mooncake's API: 16 threads write 4 KiB, µs | 882 904 1,050 | 1,046 942 918 | 1.04 |
| Mooncake's API: 16 threads write 32 of 64 KiB, µs | 2,798 3,034 3,312 | 3,400 2,937 2,664 | 0.97 |

## Against the baseline

The third sitting. The baseline has no key, and replays the same traces. The sockets are those of 0.4.1's benchmark.

| | A train's median time, ms | p99, ms | CPU a handoff, ms |
|---|---|---|---|
| `free`: 0.4.1 | 61.7 53.7 49.2 | 386 226 263 | 4.41 4.26 4.34 |
| The baseline | 59.5 54.5 48.6 | 278 194 239 | 3.32 3.27 3.19 |
| One plain socket a pair, and no faults | 53.3 48.9 50.2 | 277 237 231 | 1.69 1.64 1.77 |
| Three | 56.3 48.8 45.5 | 260 192 208 | 2.41 2.21 2.21 |
| `short`: 0.4.1 | 0.76 0.72 0.73 | 1.69 1.56 1.70 | 0.25 0.24 0.25 |
| The baseline | 1.16 1.20 1.25 | 30.6 28.5 32.7 | 0.51 0.52 0.54 |

| `stile-bench pair` | The baseline | 0.4.1 |
|---|---|---|
| `--depth 8`, GB/s | 2.97 3.41 3.06 | 10.7 10.6 10.1 |
| ...CPU a block, ms | 2.60 2.31 2.53 | 2.23 2.23 2.35 |
| `--depth 1`, µs | 913 893 842 | 520 606 702 |
| `--op small --depth 1`, µs | 43.5 38.9 47.4 | 21.3 20.4 37.6 |
| `--op small --depth 64`, thousands a second | 626 609 605 | 711 624 899 |

## 0.4.1 alone

Also the third sitting.

| | |
|---|---|
| `stall --rounds 3`: other peers' p99; with no stall, ms | 9.57 5.52 4.95; 12.8 4.01 4.75 |
| ...the backlog ends; with the lane absent, ms | 167.7 139.3 144.0; 170.8 123.3 126.4 |
| `kill`: median recovery; the slowest of 100; a port's median, ms | 7.07 7.86 7.43; 19.3 16.7 14.5; 49.3 48.5 40.0 |
| ...sent again, over what the lane had; the port; growth, MiB | 1 1 1; 1 1 1; 0 0 0.48 |
| `storm --rounds 1 --seconds 1.5`: million fences a second, inward; outward | 1.59 1.59 1.59; 2.95 3.03 3.30 |
| ...control frames in 100 fences | 4.2 4.4 4.2; 2.1 2.0 2.0 |
| ...bulk p99, ms | 8.08 6.01 7.37; 6.98 8.45 6.80 |
| ...the same with no storm | 5.62 5.51 6.14; 6.00 4.83 4.47 |
| 4,096 processes: a train's median; p99, ms | 1.86 1.70 1.67; 3.40 3.14 3.02 |
| ...handoffs a second; CPU, s; peers reported as failed | 40,960 40,960 40,960; 146 141 136; 0 0 0 |

Beside [0.4's sitting](measuring-release-0.4.md#is-any-row-worse-by-5), on another machine, the p99 among 4,096 processes has fallen from 17.5 ms to 3.1. `kill`'s slowest recovery has risen from 13.0 to 16.7, and `stall`'s backlog from 115 to 144, with its control from 102 to 126.

## After the last fixes

e3395a04 against 0.4.0, in turn, on an EPYC whose host withheld up to 7% of its time in the first and third pairs. The fixes after it touch only admission, late answers to questions, drains and inboxes.

| | 0.4.0 | e3395a04 |
|---|---|---|
| The main job's p99, ms | 340 178 248 | 398 170 243 |
| ...one socket's, in the same runs | 281 206 274 | 260 214 209 |
| ...CPU a handoff, ms | 4.01 3.62 4.07 | 4.00 3.54 3.97 |
| A stream, GB/s | 14.9 19.4 16.1 | 9.6 20.0 14.2 |
| ...fenced | 8.4 11.7 9.4 | 9.5 11.7 9.5 |
| A lone fenced block, µs | 608 561 567 | 609 570 626 |
| A dead link's pause: the median; the worst, ms | 3.8 3.7 4.3; 4.5 4.9 4.7 | 3.8 3.7 4.5; 7.4 4.4 5.1 |

In the quiet pair they are level. In the other two the new stream is slower, by 35% and 12%, and the host withheld more from it: 7 and 4%, against 3 and 2%.
