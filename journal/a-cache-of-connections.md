# A cache of connections in place of rations

## The problem

A node that was short of descriptors gave each silent endpoint a *ration*, and on a ration the dialer had a second schedule: rounds of glances, full turns and a rota for each kind of lane. Time in line for a descriptor counted against the two seconds, so a live peer could be failed without ever having been dialled.

The plan was to delete rations, parallel dials, leaders, the saturated rules and incast pacing, now that admission and credits exist, and so to halve dialling's 4,117 lines. **Only rations went, and the code is no shorter.**

## Options

**A place for each endpoint,** with a whole search for those that have one and a hold for the rest. Not built. A whole search takes about ten descriptors for two seconds, so 4,096 silent peers and 8,192 descriptors would take some 14 s to report.

**Turns for each dial** was chosen (`dialer/cache_line.cpp`). There is one schedule. An endpoint has one dial in the node's line, and an unanswered connection gives its descriptor back only while somebody waits. While the cache is tight, only a peer's speaker dials it in a silence. The deadline waits for a lane that the line has kept from being tried.

## What it gains and costs

One process issues an add to each of many different peers, all of whose packets are dropped, and makes a new first contact with a live peer every 100 ms. These are single runs on four cores of a busy machine, against the code just before.

| Silent peers | Descriptors | The last is reported after: rations | Turns | The live peer's worst wait: rations | Turns |
|---|---|---|---|---|---|
| 100 | 1,024 | 2.00 s | 2.01 s | 4 ms | 6 ms |
| 1,000 | 1,024 | 2.03 s | 2.03 s | 422 ms | 417 ms |
| 4,096 | 8,192 | 2.91 s | 2.14 s | 78 ms | 94 ms |
| 4,096 | 1,024 | 2.06 s | 3.5 s | 1.7 s | 2.3 s |
| 8,192 | 1,024 | 2.15 s; 6.3 s beside a build | 9.8 s | **failed**; 5.4 s beside a build | 6.4 s |

So with several times more silent peers than descriptors, failures are now late, as for any overloaded node, where before they were on time and could be wrong.

16,384 endpoints that all begin at once, with 8,192 descriptors at each end, take about 1.3 s a round (`BothWithTheUsualDescriptors`). They are endpoints of one process.
The five scenes of few descriptors in `tests/known` hold, as they did before.

## What failed

- **Turns alone.** The short turns of a throng of far endpoints filled the line, and the speaker's dials were cut with them: 7 of 600 `crush` seeds missed the deadline one way or the other. Hence followers defer.
- **Waiting for any lane that was untried for 500 ms** made 16 of 1,000 `throng` seeds late. With a second, and counting a dial that is still out as a try, the simulator's checker needed no change.
- **Lanes that had led nowhere going last** starved them: 14 of 20,000 `eclipse` seeds. Now each other lane has one turn first.
- **Drawing the next lane at random after the deadline too** took 37 s for 8,192 silent peers. Untried lanes now go first then.
- **A lost wake-up** in the node's driver left a few of 1,000 endpoints in line for 30 s. The simulator has its own driver, and only the run above showed it.

On the way, `throng` seed 44 showed that news of a port gave a dial that had not connected the overtime of one in a backlog. It now gets 250 ms, or four round trips.

`find_unread_handshakes` had had no caller in the node since 0.3, and is gone.

## What cannot be deleted yet

Each was switched off alone in the simulator.

| Without | Weather | With it | Without it |
|---|---|---|---|
| Parallel dials | `eclipse` | 0 of 20,000 seeds fail | 93 of 3,000 miss a lane that came back in time |
| The saturated rules | `crush` | 0 of 400 | 29 of 400: 15 miss the deadline, 14 stand still |
| Incast pacing, with credits | `siege`, 40 seeds | p99 7.0 s, 1.3% retransmitted | p99 8.4 s, 2.4% |
| Incast pacing, without credits, as beside 0.3 or where they step aside | The same | p99 7.7 s, 12% | p99 11.3 s, 129%, and 3 seeds stand still |
| Leaders | `throng` | 0 of 400 | 0 of 400 |

Admission does not stand in for the first two, since it holds only work that has yet to begin. Leaders exist for a healed partition behind a queue, which a throng does not have. Whether the sparing search now covers that has not been measured, so they stay.
