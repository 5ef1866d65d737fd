# Windows of admission

[A later entry](the-clock-is-the-peers.md) turned them on by default, and changed who is held.

## The problem

Every endpoint started at once, and searched every lane on its own clock. On a full link, delay made dials and probes, and those made delay.
`stile-bench scenario partition` and `overload` [show it](../docs/internals/benchmarks.md#partition-overload-and-mix) on real processes with a key.

All figures are single runs, unless a range is given. Each had two cores of a shared machine, and no block or counter was wrong in any.
The byte-limited link had 200 Mbit/s. "Before" had no lead-in, 24 ranks where warm (16 after), and none of [the delay for each lane](delay-for-each-lane.md).

| Scene | Before | After |
|---|---|---|
| 3 s split, 4 KiB cold, 50% | Drained in 7.7 s; 8 failed over 5 s after the heal | 4.7 to 5.3 s; none |
| The same at 80% | Never; 3,698 | 12 to 13 s; none |
| 10 s split, cold, 50% | Never; 346 | 4.4 s; none |
| 1.2 s split, cold, 50% | 7.1 s; 2 | Only in the model |
| 3 s split, warm, 50% | 5.6 s; none | 4.2 s; none |
| The same at 80% | Never; 2,877 | 4.5 s; none |
| 3 s split, 2 MiB, 50% and 80% | 1.4 s, and never; none | Not run |
| Packets, 2x | Goodput 2%; 4,134 failed | 106%; none |
| Packets, 5x | 0%; 3,525 | 105 to 107% in six runs; none |
| The same two with no lead-in | As above | 105 to 108%; 2 to 8 |
| Bytes, 2x and 5x | 12% and 5%; none | 94% and 120%; none |
| Cores, 2x and 5x | 34% and 30%; none | 69 to 99%, and 76 to 94%; none |
| `mix`: p99 of 32 KiB and of 2 MiB; most to least share | 243 ms, 717 ms; 1.7 | 275 ms, 958 ms; 1.6 |
| Dials for each cold handoff that ended, at 2x | 6.4 | 1.6, with the onset and the abandoned ones |

Goodput is of the load's second half. It passes 100% of the packets because their capacity is measured at 10.75 a handoff on an idle link, and ten are enough.
It passes 100% of the bytes because blocks that were begun earlier end in that half.

## The design

[Overload](../docs/internals/overload.md) has the rules. Three choices need a reason.

**No limit until there is evidence.** A first window would bound the onset, but it would also make a first contact wait on an idle node. So nothing is counted while all is well, and when the limit is set, contacts that have no connection yet go back into the line.

**The hold is in the Origin,** not in the submission queue. A held endpoint can then be reset, closed or failed by its peer's verdict as any other, and a train can be stopped between blocks. `stile-sim --holds` holds endpoints at random: 180,000 seeds in six weathers broke no promise. One, seed 20905 of `calls`, failed the check of thrift before any hold had come.

**A held endpoint does not probe,** unlike one that waits for a reader of notifications. Ten probes a second for each of thousands would be the overload. The price is that a dead peer is found only in its turn.

## Each change, in order

| Change | Scene | Gain |
|---|---|---|
| Windows, on the round trips of handshakes and work | Cores, 2x and 5x | 34% and 30% to 99% and 76% |
| | Packets, 2x | None: 2% to 4% |
| | Bytes, 2x | None: 12% to 13% |
| A train's answer is the time for 256 KiB | Bytes, 2x cold and warm | 13% and 60% to 101% and 97% |
| A least window of 1, not 2, and the grace for placed work | Packets, 2x | None yet: 6% |
| The same with 3 s of light load first, so that nodes know the distance | Packets, 2x and 5x | 78% and 87% |
| A card with lost dials is presumed near | Packets, 2x with no lead-in | 7% to 78% |
| The grace for all short work behind a queue, with the delay for each lane | Packets, 2x | 78% to 84% |
| No heartbeat ahead of an acknowledgement that follows at once, and a second turn in a jam | Packets, 2x | 84% to 105%; at 80% a split drains in 13 s, where it had not in 22 |
| A contact's first connect is timed from its first dial | Packets, 5x | Two runs of seven at 35% and 43% with some 200 failures, to six of six over 105% with none |

## What failed

- **Round trips as a train's answer.** With a queue of 20 ms they stay at 50 ms while hundreds of trains starve. Such a link shows overload by loss.
- **A node that first meets a card behind a full queue** takes the queue for distance, and never limits itself. Two such nodes in 64 kept the link lossy. Waiting for a SYN that the kernel has retransmitted was too slow a sign, since most such dials are cancelled first.
- **Growing on silence too soon.** In the model of tests/protocol/bottleneck_test.cpp the queue has no bound, passes two seconds, and is then as silent as an outage. Windows doubled into it. A silence is now put down to the queue for eight of the last late round trips, up to 2 s.
- **Asking for three witnesses in a jam.** Answers are too few there, and late ones grew the window.
- **Ending the grace at the first prompt answer.** Resets then dialled every lane again, and the queue swung between 0 and 40 ms.
- **The turn as a member of the endpoint** cost an idle peer over 100 bytes. It is now made with the first work, and freed when the endpoint is trimmed.

## How late held work fails

A node at twice its link's capacity is cut off from every peer for 10 s (`partition --load 2 --split 10`, on six cores). The promise is 2.25 s.

| | Slowest failure | Goodput at 5x with no lead-in, four runs |
|---|---|---|
| A silence is put down to the queue for up to 8 s, and windows then double | 11.1 s | 105% in each; 5 to 18 failed |
| Up to 2 s, and they quadruple (chosen) | 5.3 s | 71 to 104%; 9 to 28 failed |

On two cores the searches fill those, and it is 12 s. A split at 50% and 80% load gives 2.4 s and 3.2 s. A held endpoint whose peer hangs up starts its two seconds at once.

Two ways to do better were worked out and not built:

- **Failing all held work once the node has heard nobody for 2 s.** A window of one asks two to five peers in that time. If a quarter of the peers are dead, those are now and then all dead, and work for live ones would fail unasked.
- **Probing each connected peer that has held work.** To fail neither early nor after 2.25 s takes a probe every 250 ms. For 16 ranks a machine that is 2,048 packets a second, on a link of 1,500.

## Queues that others keep

From one node, such a queue looks just like one that 32 nodes keep together: the delay is steady, and its own window does not change it. Only loss, or a backlog of its own, tells them apart.
So [a limit now needs one of those](bugs/foreign-queue-holds-work.md). The first table is from before that. It makes the onset later:

| Scene | Delay alone | With loss or a backlog |
|---|---|---|
| Packets, 2x and 5x: goodput; live handoffs failed | 105%; none | 103 to 106%; 1 to 13, at the onset |
| Bytes, 2x and 5x, in the second half | 94% and 120% | 104% and 114%, but only 61 to 64% from the start |
| Cores, 2x and 5x | 69 to 99%, and 76 to 94% | 96 to 112%, and 61 to 76% |
| 3 s split, cold, 50% and 80%: drained after | 4.7 to 5.3 s, and 12 to 13 s | 4.8 s and 12.2 s |
| The same: slowest failure | 2.4 s and 3.2 s | 2.25 s and 2.26 s; warm, 3.9 s |
| Packets, 24 ranks warm, 2x and 5x: failed | None, and 246 | 351 and 753, of 9,488 and 22,951 |

The required scene of six ranks then failed one live handoff. Two rules followed, each of which lets a dead peer's work last up to two seconds longer in an overload:

| The two seconds begin again | Failed: six ranks | 32 ranks | Warm, 2x |
|---|---|---|---|
| At a first welcome that is late | 2, in one run of nine | 0 to 1 | Not run |
| Also when an endpoint is held with work on its way | None in twelve runs | 0 to 3 | 135 |

What failed on the way:

- **Loss only as shown by a later dial that connects.** It came after 1.7 s, and 98 to 265 handoffs failed at 2x. A contact that hears nothing while its machine answers later questions shows it sooner.
- **A floor of twelve places while nothing is lost.** Bytes at 2x fell to 32%.
- **A machine that is clear after one prompt answer,** and spare turns for peers that had connected. Cores at 5x fell to 48%.
- **Waiting for 400 ms with messages too.** They seldom dial, so they showed no loss, and 680 failed at 2x.

## Why it was off by default

Promise 6 gives a peer with no working lane 2.25 s, and a hold stops that clock. With the windows on, and before the change above:

- In the saturated history (3 peers, 48 endpoints each), held work waited 2,959 ms with no lane.
- The congested history stood still for 3.8 s under ASan.
- [A foreign queue](bugs/foreign-queue-holds-work.md) held dead peers' work for up to 28 s.

The last is fixed. The two histories have not been run since, and nothing in that change addresses the first.

To keep the promise, **the clock has to be the peer's, and run through the hold:**

1. Each peer with held work always has one endpoint at work, outside the window, or else a probe every 250 ms. That is cheap where peers are few and endpoints many, as in those histories.
2. The peer's silence is dated from its last answer to any endpoint. Held work fails two seconds after the later of that and its issue, by a timer of the peer's, and a released endpoint inherits that date.
3. Only a first contact with a peer that has no endpoint at work waits unasked. With thousands of peers on a full link that cannot be avoided, since asking is the load.

## The cost when nothing is overloaded

`pair --op handoff --depth 8`, three runs each in turn on busy cores: 2.9 to 4.5 GB/s, against 3.1 to 4.2 before. For `small` the median was 18 to 34 µs in seven runs, against 19 to 27. The noise is too great to show 5%.

## What is left

- [The smallest windows can overflow a queue.](bugs/smallest-windows-overflow-a-queue.md)
- Work that met a split can still fail up to 2 s after the heal, and work on a warm endpoint fails with it. Searches for silent peers are not limited, and at the heal they all connect at once.
- A node that is busy behind a queue that others keep [is still limited](bugs/foreign-queue-holds-work.md). So, for 20 s after an outage, can one be on a path of over 260 ms.
- Each cold handoff sends one datagram to keep its fallback's neighbour known. Once for each machine would save a tenth of the packets.
- `mix` is unchanged, since each sender has one peer. It needs grants from the receiver.
