# What the fixes of 0.2 cost

Each file in [bugs/](bugs/README.md) has its own fix's cost. This is their sum, measured against d4a92ae on an idle 32-core AMD EPYC virtual machine.
The two builds ran in turn, three times each: `./dev bench scoreboard --rounds 1`, and `stile-bench pair` for 3 s. A few small fixes came after. Figures are medians, with the range.

| Scoreboard, lower is better | Before | After | Target |
|---|---|---|---|
| `free`, p99 | 0.67 (0.66 to 0.73) | **0.92** (0.89 to 1.07) | |
| `free`, CPU | 1.71 (1.63 to 1.73) | **1.99** (1.97 to 2.00) | |
| `port` | 1.09 (1.08 to 1.13) | 0.99 (0.95 to 1.09) | 1.3 |
| `rails` | 1.14 (1.10 to 1.18) | 1.14 (1.07 to 1.31) | 1.3 |
| `full`, p99 | 1.05 (0.99 to 1.07) | 1.06 (1.01 to 1.10) | 1 |
| `full`, CPU | 2.86 (2.73 to 3.08) | **4.27** (4.24 to 4.70) | 1.8 |
| `cores`, p99 | 2.69 (1.96 to 3.97) | 3.26 (3.26 to 3.75) | 1.6 |
| `cores`, CPU | 1.79 (1.77 to 2.13) | 2.00 (1.86 to 2.05) | 1.4 |
| `pull` | 1.07 (1.06 to 1.07) | 1.08 (1.07 to 1.09) | 1.15 |
| `slow` | 1.11 (1.02 to 1.16) | **1.96** (1.24 to 2.60) | 1.15 |
| `neighbour` | 0.99 (0.95 to 1.13) | 1.12 (0.95 to 1.13) | 1.3 |
| A stall of 50 ms, in ms | 4.7 (4.0 to 5.1) | 5.1 (5.0 to 5.6) | 10 |

| One pair | Before | After |
|---|---|---|
| 2 MiB handoffs a second | 3,604 (3,327 to 5,886) | 3,474 (3,427 to 5,381) |
| One handoff, µs | 647 (504 to 651) | 584 (551 to 653) |
| Small handoffs a second, millions | 2.2 (2.1 to 3.8) | 1.6 (1.6 to 2.8) |
| Fetch-add, µs | 20.7 (16.3 to 21.2) | 21.4 (19.8 to 21.6) |

The four in bold are wholly outside the old range. None has been traced to its fix. The CPU of `full` is most likely that of [short bursts](bugs/late-train-starves-on-its-own-link.md), which
cost a system call for every 8 KiB on such links.

## Signing

Nodes that have a cluster key [sign every byte](bugs/member-joins-anothers-session.md). UMAC-64 does about 4 GB/s on a core where XXH3 does over 20. Roughly, for one pair on three cores of a busy machine, in
medians of three, with a key put into `stile-bench pair`, which has none:

| One pair | Before | After, with no key | After, with a key |
|---|---|---|---|
| 2 MiB handoffs a second | 1,377 | 1,409 | **959** |
| CPU time for each, ms | 1.83 | 1.79 | **2.65** |
| Small handoffs a second, millions | 1.73 | 1.63 | 1.61 |
| Fetch-add, µs | 34.4 | 34.3 | 37.8 |

The published figures are from before that, so with a key they flatter.

## Formats and behaviour

- The wire is at version 6, and still speaks 4 and 5. The library's soname is 0.2, so programs must be linked again.
- `zero_copy` defaults to never.
- A call or batch of which a part was applied completes with `cancelled` when another part is rejected. The endpoint's error names the rejection.
- A Mooncake engine refuses the addresses of a peer's dead process until `send_probe`.
- A node that is short of descriptors keeps to one lane a peer, and in the end closes connections that are in use: [docs/scale.md](../docs/scale.md).
