# What the fixes of 0.3 cost

The data path now reads the clock for each slice and atomic, copies in [restartable sequences](writes-that-cannot-be-late.md), and [survives faults](surviving-page-faults.md).

Release 0.3.0 (8b727486) and 37294824 ran in turn, four times each, on an otherwise idle 32-core AMD EPYC: `stile-bench pair --seconds 3`, with a key. Every run is here.

| Arguments | Unit | 0.3.0 | 37294824 |
|---|---|---|---|
| `--depth 64` | GB/s | 9.07, 9.14, 9.03, 9.51 | 8.72, 8.33, 9.23, 8.80 |
| `--depth 64 --release` | GB/s | 19.59, 18.74, 19.44, 18.86 | 17.96, 18.21, 19.31, 20.48 |
| `--via transfers --page-bytes 4096 --depth 8` | GB/s | 5.77, 6.06, 6.17, 6.15 | 6.52, 5.19, 6.11, 5.98 |
| The same with `--pull` | GB/s | 5.00, 5.02, 4.99, 5.21 | 5.12, 4.57, 5.21, 4.80 |
| `--via inbox --depth 32` | GB/s | 17.85, 16.93, 16.67, 17.28 | 16.08, 17.55, 17.42, 17.88 |
| `--op fetch-add --depth 1024` | Million a second | 3.32, 7.33, 3.86, 6.73 | 5.70, 3.35, 5.42, 3.80 |
| `--op fetch-add` | Median µs | 23.3, 19.3, 19.1, 23.2 | 23.1, 24.0, 22.7, 23.4 |

Fenced blocks lost about 4%, as they did in an earlier series at d2593164 (9.67, 8.76, 9.03, 10.00 against 8.73, 9.07, 8.99, 8.87). A lone add never had the faster of 0.3.0's two times. The rest is within the noise.

Later, 9bb47f68 ran in the same way. Both builds were slower that day.

| Arguments | Unit | 0.3.0 | 9bb47f68 |
|---|---|---|---|
| `--depth 64` | GB/s | 8.07, 8.40, 8.40, 8.32 | 8.26, 8.59, 8.93, 8.13 |
| `--depth 64 --release` | GB/s | 12.74, 14.42, 13.93, 16.31 | 13.33, 17.37, 16.45, 14.32 |
| `--via transfers --page-bytes 4096 --depth 8` | GB/s | 4.87, 4.88, 4.71, 5.11 | 4.85, 4.91, 5.12, 4.88 |
| The same with `--pull` | GB/s | 4.24, 4.28, 4.59, 4.42 | 4.25, 3.86, 4.24, 4.62 |
| `--via inbox --depth 32` | GB/s | 16.52, 14.05, 15.64, 14.20 | 13.37, 12.77, 13.36, 11.12 |
| `--op fetch-add --depth 1024` | Million a second | 4.30, 3.59, 3.46, 3.81 | 5.18, 3.94, 4.65, 3.42 |
| `--op fetch-add` | Median µs | 23.9, 20.1, 24.4, 23.4 | 24.1, 26.3, 24.3, 31.0 |

The loss of fenced blocks did not show again. A lone add was again about 7% slower. The inbox was 12% slower at the same CPU time a block, while the host kept cores waiting.
So it ran eight more times by itself, with no such waits: 17.53, 17.85, 16.88, 17.43, 17.27, 17.84, 16.55, 17.09 against 17.32, 17.18, 17.64, 17.60, 18.18, 18.45, 18.83, 16.58.

The last change to the data path [times each reading of the clock](bugs/stop-in-clock-call-lets-write-land-late.md), and gives most atomics [one instruction](bugs/local-adders-starve-remote-atomics.md).

| Arguments | Unit | 0.3.0 | ff22f204 |
|---|---|---|---|
| `--depth 64` | GB/s | 8.79, 8.63, 9.34, 9.05 | 8.48, 8.14, 8.91, 8.71 |
| `--depth 64 --release` | GB/s | 17.10, 16.21, 18.50, 18.60 | 15.64, 19.74, 19.94, 18.42 |
| `--via transfers --page-bytes 4096 --depth 8` | GB/s | 5.90, 5.88, 5.52, 5.73 | 5.58, 5.58, 5.82, 5.87 |
| The same with `--pull` | GB/s | 4.82, 4.55, 5.39, 5.03 | 4.37, 4.56, 4.59, 5.04 |
| `--via inbox --depth 32` | GB/s | 16.29, 16.92, 17.17, 16.60 | 15.05, 15.91, 17.21, 16.44 |
| `--op fetch-add --depth 1024` | Million a second | 3.32, 3.57, 3.71, 3.42 | 3.45, 3.13, 3.32, 6.45 |
| `--op fetch-add` | Median µs | 18.3, 18.0, 23.4, 21.5 | 24.8, 23.7, 22.5, 22.5 |

By the medians, fenced blocks and the inbox lost 4%, pulls 7%, and a lone add takes 3 µs longer. Every pair of ranges overlaps.

## Behaviour

- In its first second, each endpoint to a dead peer may fill its whole queue, since the node's bound now counts only work that is late.
- An origin that is both paused and cut off for 75 s, with work outstanding, gets `peer_restarted`. The work used to complete.
- A claim of a vacant name takes more requests, and the first under each leader of etcd waits about 3 s.
- Mooncake's freed managed buffers rest before they are used again, so they take more address space.
- A claim that fails after etcd has written it still ousts a paused holder.
- A node reads other routing tables if a rule leads to one. With 100,000 changing routes there, an independent model saw its CPU time rise from 2% of a core to 22%.
