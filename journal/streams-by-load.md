# Streams by load

**Problem.** The [search](extra-streams.md) for a width cost crowded machines CPU time, and gets were slower on twelve streams than on three.
The machine is that of [the entry on the fence](through-the-fence.md). Times are ms for 8,192 scattered pages, medians of three.

| | 32 KiB: write | read | 4 KiB: write | read | A released train, GB/s | its CPU s/GB |
|---|---|---|---|---|---|---|
| Plain sockets | 23.1 | 24.9 | 2.8 | 3.6 | 19.7 | 0.94 |
| Before | 32.5 | 50.9 | 8.7 | 10.2 | 17.4 (worst 16.2) | 1.40 |
| All of this but a core for each thread | 34.1 | 37.3 | 6.5 | 7.2 | | |
| **All of this** | 18.6 | 33.0 | 4.0 | 6.6 | 19.5 (worst 18.5) | 1.09 |

A later series, on another host, was less good: 18.8, 37.5, 5.4 and 8.2, against 17.8, 22.7, 3.3 and 3.8 for plain sockets.

## The width

Acks carry their thread's load. The width doubles while the busier end is over three quarters full, and falls by one a lane under a half. With thresholds an eighth higher a fenced train did 8.0 GB/s, not 9.6.
It first ran to sixteen on sixteen cores, with two streams on some threads, since a thread that waits at fences looks free. So a quarter of the threads are never spare, and a new stream wants a thread that has been idle.
On four cores the lanes' own threads looked free between trains, and p99 of the scoreboard's `cores` rose by 15 to 40%. With those never spare it is 29, 21 and 35 ms for three seeds, against 46, 19 and 47 before, for the same CPU time.
Streams that are open now carry a backlog from its start, which by itself took the 32 KiB write from 40 to 33. A wider opening window for them took the 4 KiB read from 11.1 to 8.5.

## Gets

Time that replies waited for *threads* was taken for the path's rate. So twelve equal streams looked uneven, and each decision went through the striper's quadratic part, with 128-bit divisions, under the endpoint's lock.
The lock was held for 40 µs of every 256 KiB, and half the streams had next to no work.

| 32 KiB read | |
|---|---|
| A cheaper striper, and no tiny bundles (66 to 61 by itself, with the opening window) | 46 to 61 |
| A stream whose reads find two pieces waiting is presumed fast | 53 to 47 |
| **...and so are the others on its lane** | 37 |
| For comparison: all paths simply taken for even | 35 |
| Reads of 1 MiB; no new decision until a flight has settled | no change |

The second row gained little because a stream that is believed slow is asked for too little to show otherwise. Gets still miss the target of 1.15, at 1.33. They have one more copy at each end than puts, and take the lock five times in 256 KiB.

Gets also spoilt the *other* direction. A target that was busy replying reported their requests as not arrived, so rates fell to 50 MB/s, streams were hedged and closed, and the next puts went by two lanes.
Such a connection is now `busy`, and a fast path that is under a piece short shows no rate. A trace then had one false sample in place of a hundred, and 4 KiB writes after gets went from 11 to 14 ms to 6 to 7.5. Either change alone did as well as both.

## A core for each thread

With sixteen cores and twelve threads, traces showed five threads finishing together after 4 ms, and the node then took itself for starved. Ignoring that signal gave 26 for the 32 KiB write, and pinning threads 19.6.
So while extra streams work, a thread keeps to a core that no other in its process has. It gives that up if it waits there for 15% of its time, since other processes do the same.
With 32 processes, long trains and port faults, p99 was 313 ms before, 316 now and 322 without this, for the same CPU time (one run each). So that load has gained nothing.

## Short bursts

[They](bugs/late-train-starves-on-its-own-link.md) are six of the connection's own packets, so there are none with jumbo frames. They also stop while all that a connection writes leaves the machine at once,
since then a lane is slow for want of cores. That second rule matters only at an MTU of 1,500, and has not been timed.

In one round of the scoreboard, with everything here, the CPU time of `full` fell from 4.82 times that of plain sockets to 3.26, with p99 0.98 from 1.06. `pull` was 1.06, from 1.04.
`rails` was 0.87, from 1.15, on a noisy host. `port`, `short`, `slow` and `neighbour` were not run.

## Tests replaced

| Old | New |
|---|---|
| `AWidth.*`, six tests of the search | Six of the new rule |
| `Streams.ThatDoNotHelpAreClosedAndTriedAgainAfterARest` | `OpenWhenEitherEndsThreadsAreFullAndCloseWhenBothEndsMostlySleep` |
| `Streams.OnTrialAreClosedIfTheTrainCatchesUpWithItsCaller` | `AreClosedASecondAfterTheTrainHasCaughtUpWithItsCaller` |
| `Streams.ThatAreOpenCarryNothingOfAShortBurst` | `ThatAreOpenCarryABacklogFromItsStartAndNothingOfLess` |
| `Streams.SpreadEvenlyOverTheFabricAndStayWhileTheyMakeTheTrainFaster` | `SpreadEvenlyOverTheFabricAndMakeTheTrainFaster`, unchanged |

Their rig now reads ahead while it waits at a fence, as a node does; two shares to a block suit only a target that does. Its two failover tests are now `StalledStreams.*`, and run both with and without that, at their old limits.
And the helper of `ReadingAhead.*` no longer waits for bytes behind a damaged chunk, which are not read.

## Beside 0.2.2, with the new dialer too

Commit 718fa1e5, in turn with the release, three times each. The scoreboard's rows are ratios to their controls.

| | 0.2.2 | Now |
|---|---|---|
| `short`: CPU time | 2.28, 2.42, 2.80 | 1.67, 1.68, 1.72 |
| `short`: p99 | 2.04, 2.69, 3.22 | 2.37, 2.69, 2.71 |
| `port`: p99 | 0.97, 1.05, 1.21 | 1.11, 1.37, 1.16 |
| The pause at a cut rail, ms (six runs) | 4.3 to 5.8 | 4.1 to 8.5 |

`port` may have become a tenth worse; three runs cannot tell.

**A saturated node fails some endpoints after an outage of 1.5 s.** In seven runs of seven on four cores, 3 to 54 got `peer_failed`. Builds from just before the new dialer had none in three runs,
and a library of 0.2.2 had 45 and 170 in two. The cause has not been traced.
