# A machine behind a queue of seconds collapses from about 80% of its packet rate

**Status:** open. The best attempt is [a patch](../variants/spare-a-deep-queue.patch), and is not safe.

**Found by** the main job on 128 virtual machines, with 32 ranks each and nearly every train to a new peer.

**How it shows.** The slowest machines' tunnels carried 3,000 to 4,000 packets a second, behind a queue of seconds. Bare TCP just fitted. With Stile the worst sent 270,000 datagrams and 78,000 dials for 9,400 trains, completed 7% of them, and had not recovered 10 s after the load. 3% of the whole fleet's trains failed.

## Simulated

    stile-fleet --capacity 210 --machines 127 --peers 8 --nodes 1016 --strangers --queue-ms 3000 --seconds 15 --load 1.2

Half of the load comes in, from nodes that meet the machine about once in six seconds. Half is its own. Each cell is the mean of three seeds: goodput as a share of the link; dials and questions for a contact that comes in; contacts that fail, of those and of its own.

| Load | Today | With the patch |
|---|---|---|
| 0.7 | 0.70; 1.0, 0.0; none | 0.69; 1.0, 0.0; none |
| 0.8 | 0.54; 2.1, 3.1; 12%, 14% | 0.81; 1.0, 0.1; none |
| 0.9 | 0.01; 6.8, 12.7; 73%, 73% | 0.83; 1.0, 1.1; none |
| 1.2 | 0.00; 8.1, 14.7; 93%, 93% | 0.62; 1.0, 1.5; none, but the slowest takes 21 s |
| 1.5 | 0.00; 8.3, 15.1; 96%, 96% | 0.10; 3.6, 8.7; 60%, 14%, and some never end |
| 3 | 0.00; 8.6, 15.2; 99%, 99% | 0.00; 4.2, 10.8; 99%, 11%, and nearly all the rest never end |

The real machine made 8.3 dials a train too. At 1.2, queues of 1 and 5 s, and 32 ranks with four times the nodes and the link, give the same in both columns.

## On real processes

Sixteen namespaces on a bridge ran `stile-bench scenario fleet --ranks 16 --scale 0.25 --seconds 12 --block-bytes 4096 --only control --beacon-ms 1000`. One had `tbf` each way, with a charge for each packet and a queue of 3 s.
Its 944 trains, and about as many to it, need 595 packets a second each way. Bare TCP needs 443. A cell has the share of its own trains that failed or never ended, in two runs on a busy machine, or in one.

| The link's packets a second | Load | Bare TCP | Today | With the patch |
|---|---|---|---|---|
| 900 | 0.66 | | None | |
| 750 | 0.8 | | 60%, 59% | None, none |
| 600 | 1.0 | | 70%, 70% | 67%, 68% |
| 500 | 1.2 | None | 85%, 85% | 83%, 85% |
| 400 | 1.5 | None, 3 s late | 90% | |

So the patch gains less here than in the simulator. Why was not traced.

## Cause

A contact that is late costs more, and that makes others late. With no loss to stop it, the queue grows until nothing is in time.

| A round trip of | What a node adds that has no news of the machine | To a contact of five packets in and four back |
|---|---|---|
| A few ms | A question, in case the lane is dead | One each way. This sets the edge at about 0.8 |
| 250 ms | A question and a dial of another lane, every 250 ms. Each dial is later reset | About twice the cost at 500 ms |
| 2 s | The last calls, by datagram and by TCP, on every lane | 15 questions and 8 dials, with their repeats and resets |

Beyond about 1.7 s a lease has run out by the time its write arrives, so patience alone would get no work done.

**No bound within one node can cure it.** With `--idle-peers` the machine begins nothing, as if its own admission were perfect. The others' contacts then collapse it alone: at 83% of the link in three seeds of three, and at 78% in one.
Each has one contact, and cannot tell that queue from a dead lane, a firewall or a short outage, all of which it has to ride out within two seconds.

These add to it. The patch changes each:

- **The budget knows each machine apart.** A rank that meets 127 in turn has no news of the next, so it takes its own link for clear. It takes a queue that it meets first for distance, and so does admission.
- **A machine that is silent for 500 ms counts as cut off,** however long a round trip is, and questions to it take no tokens.
- **Work on clear ways pays for questions through a queue,** and hides that a node has made too few trips through it to have seen a loss. No earlier scene gave its nodes other work.
- **Late answers are put down to a pause** if all were asked before the first came, as they are behind a queue of seconds. A pause would end them together.
- **Admission begins at 400 ms,** when the others are already dialling twice. It gives a place up after a second, and forgets the queue after two.

The benchmark is not the cause. It resets an endpoint only for a later train to the same peer, and the simulator has neither resets nor beacons.

## What was tried

| Simulated | Goodput at 0.9; 1.2; 1.5; 2 | |
|---|---|---|
| A queue that three machines show is the node's own, for the watch and for admission, which then keeps its places | 0.02; 0.00; not run; 0.00 | Its own dials fall from 8 to under 4 |
| All of the list above, but for admission's new cards | 0.83; 0.00; 0.00; 0.00 | Its own work mostly waits, and the others' fails as before |
| **The patch:** a new card is also presumed near, a stranger asks less and less often, and a node that has had any answer dials no other lane until the last call | 0.84; 0.62; 0.16; 0.00 | |
| ...and no question in a first contact's first 250 ms | 0.92; 0.82; 0.37; 0.00 | A first contact on a dead lane would take that long, for 3 ms today |
| ...or in its first 1.4 s | 0.92; 0.85; 0.18; 0.00 | It still collapsed at 1.0 on real processes |
| Only that last wait, without the patch | 0.92; 0.00; 0.00; 0.00 | |

**Why the patch is not in.** It takes distance for a queue, holds a light node's work behind others' queue, and slows failovers where datagrams do not pass. Ten tests of `protocol.*` fail, and `sim.fleet.AndSixteenNodesBehindAShortQueue`. `stile-sim` was not run on it. In a jam, held work can wait for over a minute.

**What might work.** Only the slow machine sees the whole load. It could tell those who reach it to come back later, before its queue is 250 ms long, and they would have to wait without asking. That changes the wire, and how soon a dead peer is reported to them. It was not tried.
Keeping that link's queue short should help too, but [strangers can jam a short one](lone-contacts-overflow-a-link.md) as well.

**Test.** `sim.fleet.KnownIssueAMachineBehindADeepQueueCollapsesJustAboveItsCapacity` and `sim.fleet.KnownIssueStrangersAloneCollapseAMachineBehindADeepQueue`. The patch meets the limits of both.
