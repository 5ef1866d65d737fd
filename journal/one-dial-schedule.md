# One dial schedule

**Problem.** Delay was answered with more dials, so [a healed split](when-a-split-heals.md) could keep a link full for good, and senders could dial a receiver that was short of CPU until nothing succeeded.
Independent tests showed it four ways, on real processes:

| Scene | Before | After |
|---|---|---|
| 128 nodes, mostly first contacts, on a third of 1,500 packets a second; a split of 3 s. Handoffs begun 8 to 21 s after the heal that failed | 1,114 of 1,153 | 0 |
| 48 nodes, all connected, on a sixth. The same | 1,076 of 1,158 | 0 |
| 511 senders, and a receiver with a sixteenth of a core | 8,000 dials a second, and nearly all work failed | About 80 dials a second; no failure, and about 1,200 blocks a second |
| Eight nodes on one core resume after 25 s, 0.2 s before a put's deadline | 4,097 dead dials on each port; 8 of 8 puts failed | 280; none failed |

## The decision

A queue gives late answers, and an outage gives none. So the dialer waits as long as answers are *known* to take, and a silence never counts as such knowledge. There are two sources:

- **The network** (`QueueGauge`): the least recent round trip of the node's TCP handshakes with other machines, if it is 10 ms and twice the least ever. One prompt handshake clears it. It has since been [split by lane](delay-for-each-lane.md). It holds for the machines that showed it, and for all [once three have](bugs/far-peer-shortens-near-peers-deadline.md).
- **The target** (`TargetLag`): how long small work is waiting for its thread. Each acknowledgement says so, as a count of spare threads below -1. An older origin reads that as "short of cores", so the wire needs no feature bit.

`schedule.cpp` turns that into one answer to "when may this lane be dialled?", for first contacts, resets and bulk alike.

| Was | Is |
|---|---|
| `race.cpp`: a leader, for small first contacts only, with steps of at most 300 ms | A leader for resets too, and behind a queue for bulk. Its steps take three times the known delay, with no cap |
| `DialBudget`'s count of unheard peers, its gap, and its lifting | Deleted. The lanes of any silent peer take turns at what was the budget's slowest pace |
| Rivals every 150 ms in the last 600 ms, beside the scouts | Deleted |
| Seven scouts a lane before every deadline | Six, and behind a queue one |

**Not deleted,** though the plan was to:

- *The scouts' halving.* Promise 6 gives a lane two round trips. If those are unknown, only dials at halving distances are sure to find it. They do not grow with delay.
- *The wait for our own thread* (32 times the timer's lateness). It only ever means fewer dials.
- *A width between one lane and all.* It is what lets a reset end with one connection.
- *Rations and saturated threads* keep their own ways of dialling less. Those belong to one search for each peer process, which is not written.

## What each step gained

The first scene, with 45 handoffs a second from each host. Each row includes those above it.

| | Dials a handoff, while the queue is full | Recovers |
|---|---|---|
| The gauge; a round when overdue, one in time for the queue, one at the last moment | 11 | No. 40% of packets are lost, so nearly all pay for all three rounds |
| No round at the last moment once a lane has connected; each lane may lead once | 9 | At 45, not at 60 |
| Nor if any dial of the node has met the queue in the last 2 s | 8.4 | The same |
| An answer no longer lets every lane be dialled; no dial that cannot connect in time | 4.4 | The same, but at 60 the failures fall from 70% to 40% |

The third scene:

| | |
|---|---|
| The listener skips dials that have been reset | No change. Accepting and closing one costs about 12 µs, so 5,000 a second are all that the receiver has |
| A dial waits behind older work | No change. Each block also brought three or four probes, and a round of those took 2 s |
| The target tells its lag, and takes 16 dials a turn while it lags | No failure |

In the fourth, turns cut the dead dials to 1,300 a port, which still took 0.5 s. Spacing the dials to a mute port by a 32nd of its silence, up to 150 ms, left 280.

## What it costs

- A lone peer that comes back is found within about 150 ms if all its lanes return, and 400 ms if one does. That was 32 ms for one that refused, and 150 ms for a dark one.
- Behind a queue, a dead lane is left after three times the queue's delay, for up to 8 s after the queue has gone unless a dial is prompt. A node that has lately dialled only far peers, and three or more, takes them for a queue.
- There a cold train has one lane until its first answer. With no queue it is dialled as before.
- While a target lags, a failover can wait up to six times that lag, and [nearly the whole two seconds](bugs/stale-lag-delays-failover.md).
- Where a crowd's peer has been mute behind a relay for over 2 s, its return can be found up to 150 ms late.

## What is left

The aim was no failure at half of a link's capacity, and recovery at 80%. [The limit is lower](bugs/healed-split-overloads-a-link.md).
