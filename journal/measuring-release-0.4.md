# Measuring release 0.4

**Problem.** The manual's figures were of older code, and did not lead with the main job. Admission was also to make no row of the scoreboard, or of the three failures, worse by over 5%. [The manual](../docs/performance.md#the-method) has the method. This entry has the targets, every run, and what went wrong.

"0.4" is commit ac8b042b, and "0.3" is d1fd20d7. Each cell has the runs in order. "Stolen" is the share of CPU time that the host took.

## The targets

| Over plain sockets, unless there is a unit | Target | 0.4 | 0.3 | |
|---|---|---|---|---|
| `free`: p99 under faults | 0.5 | 0.85 | 0.92 | missed |
| `free`: CPU | 1.6 | 2.28 | 2.19 | missed |
| A dead link's pause of a fenced stream: median; worst | 5; 10 ms | 5.5; 15.2 | 9.4; 41.8 | missed. Of pauses that begin within 0.3 s of the cut: 4.7; 5.5 |
| A fenced stream's rate | 0.85 | 0.51 | 0.52 | missed |
| `short`; `cores`: p99 | 1.8; 2 | 2.97; 5.9 | 2.60; 5.1 | missed |
| 4 KiB pages: write; read | 1.3; 1.3 | 1.3; 1.3 | 1.4; 1.5 | at the limit |
| A lone block | 2.5 | 3.0 | 2.2 | missed |

A lone block was slower than in 0.3 in all seven rounds, by 38% at the median, which is not explained. A fenced stream between namespaces is no faster than in 0.3, though on the other machine's loopback `pair --depth 8` is a third faster.

## Is any row worse by 5%?

Seeds 1, 2 and 3, and 4 and 5 too for `free`. Separate runs of one build differ by far more than 5%, so three of them can show only a large change. [The paired yardstick](a-paired-yardstick.md) can tell 4%, but has none of the shaped rows.

| Row | | 0.4 | 0.3 | The medians: over 1 is worse | By over 5% |
|---|---|---|---|---|---|
| `free` | p99, over plain sockets' | 0.97 0.70 0.90 0.85 0.78 | 0.92 0.69 0.98 0.94 0.85 | 0.93 | |
| | CPU | 2.15 2.25 2.28 2.31 2.37 | 2.07 2.17 2.23 2.20 2.19 | 1.04 | |
| `short` | p99, over plain sockets' | 2.97 3.0 2.80 | 2.74 2.59 2.60 | 1.14 | **worse**, in every run |
| | CPU | 1.51 1.66 1.63 | 1.35 1.52 1.52 | 1.07 | **worse**, though the runs overlap |
| `port` | p99, over that with the lane absent | 1.13 1.20 0.96 | 1.16 1.17 1.03 | 0.98 | |
| `rails` | The same | 1.30 1.46 1.30 | 1.19 1.32 1.71 | 0.99 | |
| `full` | p50, over plain sockets' | 1.07 1.09 1.10 | 1.06 1.12 1.08 | 1.01 | |
| | p99 | 1.09 1.08 1.01 | 1.01 1.08 1.00 | 1.07 | **worse**, though the runs overlap |
| | CPU | 3.5 3.2 3.4 | 3.1 3.4 3.1 | 1.09 | **worse**, though the runs overlap |
| `cores` | p99, over plain sockets' | 5.9 6.0 4.0 | 5.1 5.8 3.1 | 1.16 | **worse**, though the runs overlap |
| | CPU | 2.33 2.27 2.16 | 2.13 2.37 2.04 | 1.07 | **worse**, though the runs overlap |
| `pull` | Time, over what the links need | 1.09 1.14 1.15 | 1.06 1.06 1.06 | 1.07 | **worse**, in every run |
| `slow` | Time, over that with the lane dead | 1.46 1.52 1.49 | 1.74 1.47 1.53 | 0.98 | |
| `neighbour` | A failover, over one with no slow peer | 1.00 1.02 1.06 | 1.12 0.91 0.98 | 1.04 | |
| `stall` | Other peers' p99, ms | 3.7 3.9 4.2 | 5.0 2.77 6.3 | 0.77 | |
| | The backlog ends, ms | 114 115 125 | 120 120 120 | 0.96 | |
| | ...later than with the lane absent, by | 12.8 12.0 22.6 | 21.4 8.1 16.0 | 0.80 | |
| `kill` | Median recovery, ms | 5.4 6.2 6.2 | 5.4 5.3 5.1 | 1.18 | **worse**, though the runs overlap |
| | The slowest of 100 | 13.0 13.0 13.5 | 9.7 11.3 12.2 | 1.16 | **worse**, in every run |
| | A port's median | 41.3 35.6 40.0 | 35.5 35.7 36.8 | 1.12 | **worse**, though the runs overlap |
| `storm` | Million fences a second, inward | 1.73 1.56 1.58 | 1.83 1.86 1.62 | 1.16 | **worse**, though the runs overlap |
| | ...outward | 2.16 2.52 2.30 | 2.44 2.70 2.42 | 1.06 | **worse**, though the runs overlap |
| | Bulk p99 inward, ms | 6.1 5.5 5.3 | 5.0 4.8 7.1 | 1.10 | **worse**, though the runs overlap |
| | ...outward | 6.4 5.4 6.3 | 7.4 5.2 29.4 | 0.85 | |
| | Control frames in 100 fences, inward | 4.2 4.3 4.3 | 3.9 4.1 4.1 | 1.03 | |
| | ...outward | 2.75 2.71 2.67 | 2.98 2.81 2.63 | 0.96 | |

**So the aim is missed.** `short`'s p99, `pull` and `kill`'s slowest recovery are worse in every run, and ten more figures are at the median. `short` is steady enough to trust: its own p50, p99 and CPU time are 7 to 16% higher in each round.
The causes were not traced. In each round 0.3 ran first, which may matter. `rails` holds at p99, but its median train takes 75 ms against 63; its control's is level. `neighbour` is a ratio, and hides that a failover takes 6 ms against 12.

## What went wrong, and what was chosen

- **Rows that run side by side mislead.** To save time, a rehearsal at ea3e00eb ran `port`, `rails`, `full` and `cores` at once, on separate cores. In its one run `cores` had a p99 of 1,281 ms against 0.3's 157, and `full` took 12.0 ms of CPU a handoff against 8.3. Alone, the differences are far smaller, probably since they had shared the memory's bandwidth.
  So those run alone here. `pull`, `neighbour` and `slow` still ran at once, on 6, 10 and 16 cores, and do not compare with [the last release's](measuring-release-0.3.md).
- **One control for both.** The plain sockets are those of 0.4's benchmark, once a round. The baseline replays the same traces by its own `replay`, with no key.
- **Same-host reads are off** on loopback, by the benchmark's default or by `STILE_MOVERS=0`. Otherwise 0.4's blocks would never meet the faults.
- **The rivals were not tuned again.** They have the last release's settings, on newer code.
- **Multipath TCP was dropped:** its driver could not open a listening socket on this kernel. So was Mooncake with a caller that retries, which is unsafe.
- **NIXL loses notifications in a failover,** with no error, as it did before. A block then counts as arrived 3 ms after its sender has seen it complete.
- **The machine was not quite idle.** A few short commands, of about a second of one core each, ran during the rivals' rounds.
- **Rules fixed before the runs.** The machine's first run, of plain sockets, is not counted. Beside the rivals, every other round runs in reverse order. The picture has each system's run with the median pause, and of two the longer.

## Every run of the main job

`free`:

| | A train's median time, ms | p99, ms | CPU a handoff, ms |
|---|---|---|---|
| Stile | 50.4 44.1 38.5 44.8 46.8 | 281 180 180 153 170 | 3.5 3.5 3.5 3.3 3.4 |
| 0.3 | 56.5 52.2 48.3 55.7 54.3 | 266 176 196 168 186 | 3.4 3.4 3.4 3.2 3.1 |
| The baseline | 59.8 54.7 49.3 56.3 53.7 | 286 200 244 294 213 | 3.3 3.2 3.2 3.1 2.94 |
| One plain socket a pair, and no faults | 52.5 47.2 44.3 51.4 49.3 | 289 256 200 179 219 | 1.63 1.56 1.54 1.44 1.43 |
| Three, and no faults | 54.2 43.0 40.8 | 279 169 197 | 2.37 2.04 2.07 |

`short`:

| | A train's median time, ms | p99, ms | CPU a handoff, ms |
|---|---|---|---|
| Stile | 0.75 0.75 0.72 | 1.60 1.63 1.56 | 0.26 0.26 0.25 |
| 0.3 | 0.66 0.66 0.68 | 1.48 1.41 1.45 | 0.23 0.23 0.24 |
| The baseline | 0.90 0.88 0.92 | 32.2 28.8 31.3 | 0.40 0.39 0.41 |
| One plain socket a pair | 0.27 0.27 0.27 | 0.54 0.54 0.56 | 0.17 0.15 0.16 |

The other rows' own figures:

| | 0.4 | 0.3 |
|---|---|---|
| `port`: p50; p99; CPU a handoff, ms | 50.0 52.2 51.0; 183 222 165; 4.6 4.8 4.7 | 51.0 51.8 52.3; 172 192 171; 4.5 4.8 5.1 |
| ...the lane absent | 47.6 49.2 51.0; 161 185 172; 4.7 4.8 4.7 | 49.0 49.4 50.5; 148 163 166; 4.5 5.1 5.1 |
| `rails` | 68.1 75.0 74.8; 287 295 309; 4.6 4.4 4.5 | 58.5 62.7 65.2; 247 264 361; 4.2 4.6 4.9 |
| ...the lane absent | 56.0 57.5 59.2; 220 203 237; 4.7 4.4 4.8 | 55.7 57.3 58.9; 208 199 211; 4.2 4.8 4.6 |
| `full` | 1560 1640 1600; 6320 7230 5360; 8.1 7.6 8.4 | 1550 1670 1570; 5830 7240 5310; 7.3 7.9 7.6 |
| ...plain sockets | 1460 1500 1450; 5780 6720 5320; 2.33 2.34 2.45 | |
| `cores` | 8.3 6.6 7.5; 46.7 43.9 35.5; 2.79 2.54 2.67 | 7.0 7.4 6.6; 40.3 42.4 27.2; 2.55 2.65 2.52 |
| ...plain sockets | 3.9 3.6 4.0; 7.9 7.3 8.9; 1.20 1.11 1.24 | |
| `slow`, handoffs a second: sound; dead; 2.5 Gbit/s; 250 Mbit/s | 2140 2160 2150; 3510 3700 3840; 2400 2430 2570; 3170 3540 3440 | 2090 2080 2010; 3860 3560 3530; 2220 2420 2310; 3410 3140 3000 |
| `neighbour`, ms: alone; beside a slow peer | 7.3 6.1 6.2; 7.3 6.2 6.6 | 10.4 11.8 12.3; 11.6 10.7 12.0 |
| `stall`, ms: others' p99 with no stall; the backlog with the lane absent | 4.1 2.86 3.3; 101 103 102 | 2.79 2.65 3.3; 98.1 112 104 |
| `kill`: growth, MiB | 0.40 0 0.23 | 0.92 0.71 0 |
| ...sent again, over what the lane had; the port | 1.00 1.00 1.00; 1.00 1.00 1.00 | 1.00 1.00 1.00; 1.00 1.00 1.00 |
| `storm`: bulk p99 with no storm, ms, inward; outward | 3.9 4.3 4.5; 4.6 3.8 4.3 | 5.6 5.2 6.2; 5.3 5.8 5.9 |
| ...share of the bulk rate kept | 1.00 1.00 1.00; 1.00 1.00 1.00 | 1.00 1.00 1.00; 1.00 1.00 1.00 |
| ...the slowest peer's rate, over the mean | 0.79 0.77 0.70; 0.75 0.78 0.78 | 0.79 0.73 0.74; 0.84 0.79 0.85 |
| 4,096 nodes: p50; p99; CPU a handoff, ms | 1.79 1.79 1.73; 18.0 17.5 15.9; 0.42 0.41 0.40 | 1.86 1.76 1.76; 25.1 22.1 22.6; 0.44 0.42 0.42 |
| ...handoffs a second; CPU, s | 41000 41000 41000; 170 170 163 | 41000 41000 41000; 181 170 171 |

| | GB/s | CPU a block, ms | 0.3: GB/s | CPU |
|---|---|---|---|---|
| `--depth 32 --release`: signed, which is the default | 17.9 18.0 18.6 | 2.81 2.76 2.76 | 17.1 17.8 18.5 | 2.85 2.80 2.75 |
| ...`--encrypt` | 16.5 16.5 16.6 | 3.3 3.3 3.2 | 14.8 16.1 15.9 | 3.5 3.3 3.4 |
| `--depth 32 --via inbox`: from an `Outbox` | 17.0 17.1 16.9 | 2.80 2.80 2.74 | 16.5 15.8 17.0 | 2.89 2.82 2.71 |
| `--depth 8`: fenced | 9.8 9.9 10.0 | 2.46 2.46 2.42 | 7.4 7.4 7.7 | 2.55 2.50 2.40 |
| ...`--movers`: [the same host's path](../docs/same-host.md) | 13.5 14.5 15.2 | 0.74 0.72 0.70 | | |

| GB/s | Stile | 0.3 |
|---|---|---|
| `put_pages` | 17.1 17.6 17.7 | 16.5 16.8 15.6 |
| `get_pages` | 14.7 14.4 14.3 | 11.7 11.3 12.7 |
| `push` | 14.9 17.0 17.3 | 13.1 15.7 12.5 |
| `pull` | 14.5 13.7 14.2 | 11.7 12.2 11.8 |
| NIXL's API: `WRITE` | 12.3 11.7 12.2 | 12.0 15.1 13.7 |
| ...`READ` | 13.1 12.3 13.2 | 10.4 11.9 11.1 |
| Mooncake's API: one write of 8,192 pages at a time | 9.9 10.0 11.0 | 6.8 6.7 7.5 |
| An `Outbox`, with 2 MiB blocks | 12.7 13.0 13.2 | 13.4 13.4 13.8 |
| ...and raw puts with a release | 14.4 14.2 14.1 | 12.8 13.4 14.0 |

`stile-bench scenario mix`, at 0.4 alone. Nothing failed. The aims are a p99 of 20 ms for 32 KiB and 60 ms for 2 MiB, so one link meets them and three rails do not.

| | 32 KiB: p50; p99, ms | 2 MiB: p50; p99, ms | Goodput, of the links | The most-served sender, over the least |
|---|---|---|---|---|
| One link | 8.3 8.3 8.2; 9.5 9.7 9.4 | 29.7 29.8 29.6; 30.9 31.2 30.9 | 0.96 0.96 0.96 | 1.05 1.05 1.05 |
| ...`STILE_CREDITS=0` | 84; 246 | 503; 914 | 0.95 | 1.73 |
| `--link-mbit 333 --rails` | 13.4 13.2 12.7; 27.6 27.3 84.9 | 42.2 40.8 38.8; 55.4 72.8 82.0 | 0.93 0.93 0.93 | 1.05 1.05 1.17 |
| ...`STILE_CREDITS=0` | 90; 299 | 67.2; 69.3 | 1.01 | 1.76 |

## Every run beside the rivals

| | GB/s | CPU at both ends, s/GB | 32 KiB pages: write, ms | read | 4 KiB pages: write, ms | read | One block, µs | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| Stile | 15.8 13.9 15.8 14.2 14.1 17.1 14.6 | 1.09 1.10 1.12 1.16 1.12 1.09 1.12 | | | | | | 4.5 8.2 3.5 4.0 6.8 3.7 5.6 |
| Stile, fenced | 9.4 8.7 8.8 11.4 10.4 9.6 5.9 | 1.27 1.29 1.34 1.29 1.24 1.24 1.28 | 22.3 18.6 16.9 19.1 16.4 16.6 31.2 | 22.3 29.9 22.9 22.2 21.6 19.6 37.2 | 4.3 5.2 4.1 3.6 3.8 3.9 5.9 | 5.0 6.0 4.2 4.4 4.7 5.1 7.5 | 628 493 679 609 649 458 647 | 1.30 2.60 1.30 0.20 1.20 1.20 4.3 |
| 0.3 | 16.0 12.2 16.0 15.9 15.7 17.1 13.8 | 1.12 1.11 1.07 1.09 1.08 1.07 1.14 | | | | | | 3.3 9.4 3.9 3.1 5.4 3.7 6.1 |
| 0.3, fenced | 8.9 7.6 10.4 13.1 9.9 9.5 8.1 | 1.32 1.33 1.27 1.18 1.29 1.26 1.26 | 18.8 21.1 18.1 16.0 19.2 17.4 38.3 | 19.8 22.4 23.6 18.6 21.2 28.4 33.3 | 4.1 4.5 5.4 3.8 4.7 4.1 5.8 | 6.6 5.6 6.2 5.1 5.9 5.9 8.5 | 476 416 440 392 523 456 594 | 1.20 2.60 0.90 0.10 1.10 1.20 3.5 |
| The baseline, fenced | 4.6 4.6 3.9 3.9 4.4 4.6 3.7 | 0.88 0.88 1.02 1.01 0.90 0.88 1.01 | 50.7 45.2 39.7 54.1 47.8 54.3 58.2 | 79.1 84.7 72.7 80.1 82.4 79.1 80.7 | 7.9 7.4 7.0 8.2 8.5 6.5 6.6 | 12.4 14.2 12.5 14.6 15.7 13.2 12.7 | 499 565 502 586 597 617 762 | 0 0.40 0.10 0.10 0.20 0 1.00 |
| NIXL, one agent | 1.83 3.4 2.05 2.08 2.10 2.13 2.33 | 0.88 0.55 0.85 0.78 0.81 0.77 0.73 | 161 170 191 154 176 151 152 | 180 265 291 266 279 196 292 | 70.6 90.6 78.6 75.4 88.7 87.1 77.8 | 63.3 102 93.6 97.8 97.2 100 86.4 | 934 1680 1180 1380 1000 953 1190 | 0 0 0 0 0 0 0.10 |
| NIXL, 12 agents | 17.8 16.2 17.7 17.0 16.8 17.0 12.3 | 0.94 1.00 0.92 0.97 0.97 0.96 0.94 | 25.2 24.6 29.1 26.1 23.9 24.2 26.3 | 27.7 24.5 27.8 24.9 27.7 24.5 27.3 | 10.6 9.7 9.7 9.6 9.2 9.7 12.1 | 10.8 8.7 8.6 8.5 7.7 8.0 10.6 | 225 233 225 233 252 222 233 | 1.00 3.4 3.6 0.50 1.40 1.30 13.6 |
| Mooncake, classic | 9.2 10.4 10.6 12.8 11.5 10.7 9.6 | 1.21 1.15 1.24 1.23 1.22 1.19 1.19 | 285 273 270 317 256 392 283 | 230 230 185 189 239 309 300 | 163 126 143 128 202 217 172 | 152 127 142 117 193 143 168 | 978 1050 1450 1180 1150 1340 1310 | 3.7 2.60 2.00 0.40 1.10 2.50 4.0 |
| Mooncake, TENT | 12.1 12.6 13.1 13.8 13.5 11.7 10.8 | 1.27 1.25 1.25 1.26 1.26 1.34 1.27 | 131 128 113 106 114 140 111 | 134 123 100 94.8 124 97.0 107 | 129 131 89.5 86.1 110 113 118 | 110 125 89.7 83.2 120 122 100 | 1660 1460 1580 2100 1440 1520 1570 | 5.5 4.8 1.80 0.30 1.30 3.4 6.4 |
| UCX | 16.0 16.0 16.2 19.0 17.1 16.3 14.8 | 1.02 0.95 0.93 0.88 0.93 0.97 0.93 | 24.8 25.2 23.6 23.8 23.5 25.8 28.4 | 26.5 32.1 25.3 24.4 25.5 26.7 30.1 | 10.4 10.7 10.1 9.5 9.5 9.3 11.1 | 10.5 10.2 8.7 7.7 8.2 8.1 10.4 | 224 235 220 203 215 216 251 | 2.80 7.7 6.0 0.40 1.10 0.40 10.1 |
| libfabric | 15.9 15.2 17.3 17.2 18.0 17.0 15.4 | 0.98 0.93 0.92 0.94 0.91 0.94 0.90 | 24.1 24.3 25.3 22.9 22.5 22.7 27.8 | 23.8 28.9 21.4 21.6 21.8 22.5 23.2 | 4.5 5.5 4.3 4.5 4.5 4.8 4.9 | 4.0 4.8 3.9 3.9 3.9 4.2 4.4 | 209 2380 207 211 212 187 222 | 4.3 10.6 2.70 0.20 0.60 0.30 10.0 |
| Plain sockets | 18.4 16.9 18.9 18.8 17.6 19.0 16.6 | 0.91 0.88 0.89 0.92 0.92 0.90 0.89 | 16.0 16.9 16.8 18.9 17.5 16.7 16.8 | 20.0 21.3 22.2 19.2 19.4 18.5 18.4 | 2.75 3.4 3.3 2.68 3.2 3.3 2.59 | 3.9 4.1 3.8 3.4 3.9 4.5 3.9 | 206 214 207 202 227 208 216 | 1.50 8.8 1.30 0.90 3.8 2.10 9.3 |

A link dies for 2 s under a stream:

| | Longest pause, ms | GB/s before | GB/s while it is dead | The longest pause that begins within 0.3 s | Lost notifications | Errors | Stolen, % |
|---|---|---|---|---|---|---|---|
| Stile | 4.0 5.4 4.7 13.3 5.6 4.8 4.6 | 14.3 17.2 19.1 16.1 18.5 14.6 14.9 | 15.8 15.8 17.2 15.9 18.4 15.2 14.6 | 4.0 5.4 3.8 3.4 2.50 3.9 4.6 | 0 0 0 0 0 0 0 | 0 0 0 0 0 0 0 | 5.3 4.2 2.90 5.9 2.10 6.1 4.9 |
| Stile, fenced | 3.9 7.5 4.7 15.2 5.5 7.1 3.7 | 9.6 9.2 10.2 10.8 10.6 9.1 9.6 | 8.3 9.8 10.2 9.2 10.5 9.1 10.7 | 3.9 4.7 4.7 4.2 5.5 4.9 2.50 | 0 0 0 0 0 0 0 | 0 0 0 0 0 0 0 | 2.50 1.70 1.40 1.80 1.10 2.10 1.30 |
| 0.3 | 5.6 5.7 28.4 8.8 3.9 4.3 5.5 | 15.3 18.7 17.5 16.7 18.9 15.0 16.9 | 15.8 18.3 16.5 17.0 19.5 14.8 16.9 | 4.0 5.7 28.4 2.70 3.3 3.9 5.5 | 0 0 0 0 0 0 0 | 0 0 0 0 0 0 0 | 6.4 2.70 4.2 5.9 1.30 5.2 4.2 |
| 0.3, fenced | 32.6 41.8 22.1 4.9 6.9 5.5 9.4 | 9.3 11.4 9.5 8.7 11.1 8.1 10.9 | 10.0 11.0 10.1 9.5 11.3 8.6 11.2 | 32.6 41.8 8.8 4.9 3.5 4.0 9.4 | 0 0 0 0 0 0 0 | 0 0 0 0 0 0 0 | 2.00 1.60 2.30 1.80 1.30 2.90 1.00 |
| The baseline, fenced | 111 120 110 | 4.6 4.9 4.9 | 2.84 2.85 2.98 | 111 120 110 | 0 0 0 | 0 0 0 | 0.20 0.10 0 |
| NIXL, one agent, failover on | 186 296 281 | 2.09 2.09 2.24 | 1.82 3.2 3.9 | 186 296 281 | 31.0 0 0 | 0 0 0 | 0 0 0 |
| NIXL, 12 agents, failover on | 241 210 246 248 227 247 244 | 14.2 16.8 14.3 15.9 16.3 13.5 15.2 | 13.3 13.7 13.3 14.8 14.2 13.0 13.3 | 241 210 246 248 227 247 244 | 9.0 13.0 10.0 2.00 8.0 6.0 6.0 | 0 0 0 0 0 0 0 | 6.0 1.00 5.8 1.80 1.00 9.3 4.2 |
| The same, and the kernel tuned | 19.3 32.8 31.1 31.9 34.1 16.2 22.5 | 14.5 14.9 15.8 15.6 17.3 15.0 13.7 | 15.2 14.5 15.3 16.0 16.1 14.9 14.1 | 19.3 32.8 31.1 31.9 34.1 16.2 22.5 | 10.0 10.0 5.0 5.0 7.0 7.0 6.0 | 0 0 0 0 0 0 0 | 5.7 6.9 4.3 1.50 0.40 4.3 15.1 |
| Mooncake, classic | 3140 3140 3130 | 10.1 8.9 12.5 | 0 0 0 | 3140 3140 3130 | 0 0 0 | 0 0 0 | 1.00 3.0 0.20 |
| Mooncake, TENT | 3130 3140 3130 3140 3150 3140 3130 | 12.1 11.5 11.3 13.0 13.0 11.6 12.4 | 0.01 0.00 0 0 0.00 0.02 0 | 3130 3140 3130 3140 3150 3140 3130 | 0 0 0 0 0 0 0 | 0 0 0 0 0 0 0 | 2.10 2.10 2.20 1.10 0.60 4.0 1.20 |
| UCX | 3110 3130 3110 | 16.6 15.0 16.1 | 0.10 0.08 0.09 | 3110 3130 3110 | 0 0 0 | 0 0 0 | 2.70 2.30 0.10 |
| libfabric | 3140 3130 3140 | 16.7 15.0 18.1 | 0.07 0.10 0.07 | 3140 3130 3140 | 0 0 0 | 0 0 0 | 3.6 6.7 0.10 |
| Plain sockets | 3140 3130 3120 | 17.5 18.2 18.2 | 0.08 0.07 0.09 | 3140 3130 3120 | 0 0 0 | 0 0 0 | 0.90 1.30 0.10 |
