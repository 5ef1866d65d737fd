# Timing credits and pinning together

**The question.** Admission, [credits](bulk-credits.md), [probation](probation.md), [a clear connection](a-clear-connection.md) and [an idle core for each thread](an-idle-core-for-each-thread.md) had not been timed together. Is any row of dc5b6032 more than 5% worse than the released d1fd20d7?

**The answer.** No row of the scoreboard is, outside the noise, but three runs cannot clear `free`'s p99, and `full`'s own p99 is at the limit. Off the scoreboard, reads of 32 KiB pages are about 8% slower. The main job is faster.

**Method.** A quiet 32-core virtual machine, a fresh one for each of three sittings. Both commits were built with `./dev build`, and ran in turn three times, with a key, default settings and lanes only. Figures are medians, with ranges. No answer was wrong.

## The scoreboard

These are the rows of `./dev bench scoreboard`, run by a script outside the repository that serves both commits, all with seed 1. `rails`, `pull`, `slow` and `neighbour` were not run. No handoff failed.

| Over its control | d1fd20d7 | dc5b6032 | Change |
|---|---|---|---|
| `free`, p99 | 1.01 (0.95-1.13) | 1.13 (1.03-1.72) | **+13%**, but the ranges overlap |
| ...CPU | 2.23 (2.22-2.37) | 2.31 (2.30-2.36) | +3% |
| `port`, p99 | 1.18 (1.07-1.23) | 1.06 (1.04-1.25) | -10% |
| `full`, p50 | 1.06 (1.05-1.07) | 1.10 (1.09-1.11) | +3%, outside the range |
| ...p99 | 1.00 (1.00-1.01) | 0.97 (0.95-1.08) | -3% |
| ...CPU | 3.27 (3.26-3.52) | 3.24 (3.15-3.39) | -1% |
| `cores`, p99 | 5.95 (4.70-6.51) | 5.62 (5.02-6.05) | -6% |
| ...CPU | 2.13 (2.11-2.27) | 2.18 (2.13-2.30) | +2% |
| `short`, p99 | 2.86 (2.34-2.96) | 2.85 (2.79-2.95) | 0% |
| ...CPU | 1.61 (1.37-1.66) | 1.65 (1.58-1.66) | +2% |
| **Stile's own times** | | | |
| `free`, p50, ms | 66 (62-68) | 56 (56-66) | -15% |
| ...p99 | 302 (278-308) | 330 (305-467) | **+9%** |
| `full`, p99, s | 6.03 (6.00-6.07) | 6.37 (6.32-6.47) | **+5.5%**, outside the range |

`full`'s ratio hides its loss, because the sockets had two slow runs beside dc5b6032. The 467 ms came in the run that the host disturbed most.

## One pair

`stile-bench pair` ran for 2 s, or 1 s with `--op`. Pages are `--page-bytes N --pages 8192`, with `--pull` to read. The cold transfer is `first_us` of `--cold --idle-seconds 0 --page-bytes 1048576 --pages 256`, nine runs. Python had `STILE_MOVERS=0`.
The host took much CPU time in the second round of both commits, which gave most of the worst figures. So the ranges are wide.

| | d1fd20d7 | dc5b6032 | Change |
|---|---|---|---|
| `--depth 1`, handoffs/s | 1,299 (846-1,567) | 1,460 (1,153-1,632) | +12% |
| ...`--check full` | 1,039 (686-1,221) | 1,246 (832-1,314) | +20% |
| ...`--movers` | | 2,035 (1,652-2,053) | |
| `--depth 8`, handoffs/s | 3,068 (748-3,660) | 4,080 (1,541-4,658) | +33% |
| ...`--check full` | 2,916 (1,144-3,535) | 3,048 (1,357-3,723) | +5% |
| ...`--movers` | | 2,892 (2,652-3,007) | |
| `--depth 8`, CPU ms each | 2.78 (2.44-3.18) | 2.77 (2.41-3.23) | 0% |
| ...`--check full` | 3.32 (2.83-3.80) | 3.51 (2.97-3.57) | +6% |
| ...`--movers` | | 0.82 (0.75-0.88) | |
| `--op small`, p50, µs | 25.3 (20.4-36.6) | 33.3 (24.8-40.6) | +32%, not seen again below |
| `--op fetch-add`, p50, µs | 24.8 (22.6-34.6) | 25.5 (24.3-40.4) | +3% |
| 4 KiB pages: write, ms | 7.2 (6.0-12.0) | 4.5 (4.4-10.7) | -38% |
| ...its CPU, ms | 53 (44-66) | 56 (52-69) | +6% |
| ...read, ms | 5.1 (4.4-10.6) | 5.3 (4.8-9.2) | +4% |
| 32 KiB pages: write, ms | 15.6 (14.8-48.6) | 17.0 (16.1-36.8) | **+9%**, not timed again |
| ...read | 24.2 (20.3-46.4) | 28.0 (27.0-38.9) | **+16%** |
| A cold 256 MiB, ms | 42.4 (33.6-58.3) | 43.0 (37.0-44.6) | +1% |
| `python_pair.py`, handoffs/s | 3,148 (1,860-3,627) | 3,639 (3,365-4,035) | +16% |
| `python_nixl.py`: `prep_xfer_dlist`, ms | 4.90 (4.69-5.92) | 5.12 (5.09-5.45) | +4% |
| ...`make_prepped_xfer`, lists | 6.18 (5.61-6.37) | 5.74 (5.56-7.24) | -7% |
| ...arrays | 4.94 (3.98-5.34) | 3.98 (3.87-4.08) | -19% |
| ...the call `transfer` | 0.34 (0.22-0.37) | 0.08 (0.07-0.10) | -76% |
| `python_mooncake.py`, ms | 135 (102-158) | 113 (107-129) | -16% |
| ...`--senders 1 --slices 8192 --slice-bytes 32768` | 41.7 (40.2-57.1) | 27.0 (26.6-30.3) | -35% |

## Which change does it?

Seven builds took turns in shuffled order: twelve runs each of 0.4 s for `--op small`, and six of 1 s for the reads.

| p50 | `--op small`, µs | Read of 32 KiB pages, ms |
|---|---|---|
| d1fd20d7 | 26.6 (23.2-32.0) | 26.2 (20.6-28.2) |
| 0c42463a | 25.5 (20.2-34.6) | 26.5 (25.9-29.1) |
| 9a141265, with priorities | 26.8 (20.5-37.2) | 26.4 (24.3-33.0) |
| 42959244, with the clear connection and probation | 25.4 (20.6-37.4) | 27.6 (25.3-33.6) |
| 55c5affd, with movers (off) and credits | 25.6 (23.6-37.0) | 28.4 (22.3-30.2) |
| 52a800b0, with idle cores | 26.0 (20.7-43.9) | 27.9 (25.1-32.6) |
| dc5b6032, with admission | 24.6 (21.9-36.7) | 28.3 (25.5-30.9) |
| ...and `STILE_CREDITS=0` | 26.2 (20.9-29.4) | 28.2 (25.8-30.6) |

So the loss on small operations was noise. The reads lost 9, 18 and 7% in the three rounds.

`full` is `stile-bench scenario fleet --seed 1 --nodes 24 --link-mbit 300 --queue-ms 20 --load 0.85 --only control`. On dc5b6032, three runs each:

| Seconds | p50 | p99 | The slowest train |
|---|---|---|---|
| Default | 1.58 (1.53-1.59) | 6.21 (6.18-6.35) | 9.65 (9.16-10.63) |
| `STILE_CREDITS=0` | 1.56 (1.52-1.56) | 6.17 (5.94-6.36) | 8.58 (8.49-8.62) |

## What is unexplained

- **The reads of 32 KiB pages.** Turning credits off does not help. The medians rise between 9a141265 and 55c5affd, but each step is well inside the noise. It was [the origin's lock](passes-over-the-paths.md).
- **`full`'s p99** is 5% above the release's over all six runs, of which three were on another machine. Credits do not show in it. They do make the slowest train 12% slower, outside the range; the release's slowest was not recorded.
- **`free`'s p99** rose while its median fell. It rests on a few trains of one seed. `./dev bench paired --job free` against the release is the next thing to run.
- **Movers at depth 8** move 0.71 of what the lanes do, for 0.3 of the CPU time. They are the default on one host, and [now read ahead](reading-ahead.md).
