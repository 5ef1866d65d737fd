# A paired yardstick

**Problem.** What is left to gain on the main job is a sum of changes of a few per cent each, and separate runs of the same code differ by up to 40%.
The comparison with plain sockets was also uneven: only Stile's side passed blocks to a crew of threads, and one socket stood against three lanes.

Figures are from 32 Zen 3 cores of a quiet virtual machine, with a key, unless marked. A ratio is followed by its 95% interval. No block was wrong.

## The design

| Option | Why not, or why |
|---|---|
| More and longer separate runs | The host changes over seconds, so neighbouring runs do not meet the same machine |
| A conductor that passes the turn when a burst ends | No turn could be overrun, but every sleep and fault of a replay would need a clock that stops. Not built |
| **All variants at once, on traces that never overlap** | Chosen. A replay needs only `--start-on-cue`. A turn has a fixed length, and the table says how many were overrun |
| An interval from the bursts of one run | It would miss what is fixed for a process's life, such as where its memory lies. Not built |
| **An interval from rounds, each with new processes** | Chosen |

Train time is a geometric mean. A round has some twenty trains, so its p99 is the slowest of them.

## Its noise

The same program, against itself:

| | CPU | Train time | p99 |
|---|---|---|---|
| `free`, 4 rounds of 14 bursts | 1.002 ±0.036 | 0.995 ±0.066 | 0.95 ±0.18 |
| `free`, 7 rounds of 10, each of the two over a third variant | 1.036 and 1.037 | 0.845 and 0.848 | 0.87 and 0.86 |
| `short`, 4 rounds of 16 | 0.996 ±0.029 | 1.002 ±0.030 | 0.98 ±0.07 |
| `free`, 4 rounds of 12, on four Zen 5 cores of a machine full of compilers | 0.995 ±0.042 | 0.998 ±0.096 | 1.07 ±0.13 |

So CPU time and train time agreed within 0.5%, and a minute of it proves a change of about 4%. Proving 3% takes about twelve rounds. It cannot see 3% in p99.

## What the harness's own change gains

None of this is a gain of Stile's. The library is 0c42463a, and the job `free`.

| | CPU, ms a block | Train time, ms |
|---|---|---|
| Stile, with the crew | 3.26 | 44.9 |
| Stile, with `--even-harness` | 2.75, or 0.845 ±0.030 | 47.9, or 1.067 ±0.015 |
| One socket, checking where it receives | 1.31 | 39.3 |
| One socket, with `--even-harness` | 1.42 | 38.3 |
| Three sockets, with `--even-harness` | 1.94 | 27.8 |

The harness alone takes the ratio to one socket from **2.49 to 1.94**. To three sockets it is 1.42.
The scoreboard's rows keep the old harness, so that they compare with earlier figures.

What is still uneven: Stile's side has one filling and one checking thread for a node, and plain sockets have them for each pair. Plain sockets are connected beforehand, and meet no faults.
And a variant sleeps through the others' turns, so it is colder than it would be alone. On `short` the CPU ratio is only 1.04 to 1.18 here, against about 1.5 on the scoreboard. Why was not traced, so hold `short` against sockets on the scoreboard alone.

## Is 0c42463a slower than d1fd20d7?

Five separate runs of `pair --op handoff --depth 8` had given 2,049 handoffs a second against 3,064. **It is not slower; that was noise.**

| 0c42463a over d1fd20d7 | Rate, or time | CPU |
|---|---|---|
| That command, ten short runs each in random order | 3,678 (3,426 to 3,985) a second against 3,584 (3,441 to 3,771): 1.024 ±0.035 | 1.020 ±0.032 |
| `free`, paired, with the crew | Train time 1.010 ±0.042 | 1.006 ±0.031 |

The older build was given `--start-on-cue` by a patch of two lines, which is in 566d9134.

## One harness for `replay`, `fleet` and `pool`

Their ledgers now share `SharedArray`, and `fleet` and `pool` issue a handoff by the same code. The senders and receivers themselves were left apart.
They are three ways to share slots: a ring with credits, a slot for every block, and grants from a pool. Each exists because the one before does not fit in memory or in set-up time at its size, and one class would need all three as modes.
