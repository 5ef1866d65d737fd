# Trains take turns

*Overtaken, but for the window and room: turns and holds went with the change to [one rule for a late lane](one-rule-for-a-late-lane.md).*

**The problem.** TCP shares a full link fairly, so all the trains on it finish late. In a fluid model of 24 nodes at a load of 0.85, serving the oldest
first takes the p99 from 5.9 s to 3.6 s, whether one, two or three trains go at a time.

## Grants or holds

| Option | |
|---|---|
| Grants of bytes, as in Homa | A message for every window, a round trip for a cold train that is longer than its first allowance, and a lost grant stops a train. Not built. |
| **Every train goes until it is told to hold** | Nothing is sent where the network has room. A "go" that is lost is made good by the next probe. |

Both ends of a train must let it go, and they know nothing of each other's lines. What keeps that from deadlock is that only trains that are *moving* count against those behind them.
It also bounds what a stalled, dead or lying sender costs, with no rule of its own. In the model, letting a different number go at the two ends was worse than fair sharing.

## Fair sharing against oldest first

Both are in the code: with a large `Tuning::fewest_trains`, nothing is ever held. Seconds; 24 nodes on 300 Mbit/s, at a load of 0.85 with buffers of 5 ms.

| Medians of three runs in turn | Even trains, p50 | p99 | Long-tailed, p50 | p99 |
|---|---|---|---|---|
| Plain sockets | 1.42 | 6.02 | 0.64 | 11.2 |
| Fair sharing | 1.50 | 5.88 | 0.67 | 12.0 |
| **Oldest first** | 1.50 | 4.76 | 0.58 | 11.0 |

On 64 overloaded virtual machines, fair sharing also failed 2 and 4 living peers in two runs, and oldest first none.

Strict oldest first keeps a short train behind every long one, and so loses at p50 with long-tailed trains. Ranking a train as if it had come later, by eight times what it will take, trades some p99 for that.

## What went wrong on the way

| Version | p99, s | Why |
|---|---|---|
| The first: a window of 2 MiB or more, and more trains whenever the rate was under its peak | 6.3 to 6.6 | No gain over plain sockets' 6. A held train still had a quarter of itself in the network, and the width grew until all were moving. |
| A lapse of 25 ms | 5.5 | One lost packet looked like a stalled train. |
| **A lapse of 100 ms, a window of 40 ms, and a width found by trials** | 4.3 | |

On 64 virtual machines, whose tunnels use their own cores, that last version was far *worse* than fair sharing: a p99 of 1,711 ms against 870. There a train takes 100 ms, and handing on a turn takes
about as long. So nothing is held unless there are two lapses of work ahead of it, which brought the two level: 702 against 575 in a run each, on a day when plain sockets ranged from 316 to 966.

## The window

A small window is what makes a hold bite, and keeps queues short. But it must not be the same everywhere. At a load of 0.6, with a link of 100 Mbit/s for each lane:

| Least window when congested | p50, s | p99, s |
|---|---|---|
| Plain sockets, striped | 0.78 | 2.87 |
| 256 KiB | 1.08 | 3.24 |
| 2 MiB | 0.83 | 2.38 |
| 4 MiB | 0.83 | 2.76 |
| **2 MiB, in bundles of a ninth of it** | 0.79 | 2.48 |

Early puts are not acknowledged, so one lane's lost packet holds the whole window, and the other two links stand idle. With one link for the node there is only one connection, and the small window wins: at a load of 0.85,
1.48 s and 4.65 s against 1.62 s and 5.27 s. So the least window is a block if several lanes carry, and a bundle otherwise.

A floor that followed the node's best recent pace did nothing for the virtual machines (p99 431 to 683 ms, against 481 to 607), and tripled their reissues when they were overloaded. It was dropped.

## Room at a hot receiver

200 senders burst at one receiver, whose cores are the limit, so nothing is congested and nothing is held. The target was 512 MiB in TCP's buffers, from 1,530.

| Window | Peak, MiB | Senders' shares when overloaded |
|---|---|---|
| By the pace alone | 305 to 648 | 24 to 163: a busy target serves most whoever has most waiting, so a low pace feeds itself |
| A room that falls with the square of the backlog | 541 to 699 | unfair too |
| **A block at least, within an equal share of 256 MiB** | 645 to 684 | within 1.6 times |

The opening blocks alone are 400 MiB, and those who hear first are given a large share of a room that is still empty. A smaller opening would cost every cold handoff a round trip, so the target is missed.

## What holds cost

A train needs both its ends, so a link can idle while its next train waits at the other. In a surge to twice the capacity the fleet delivers about 8% less than with plain sockets, and so takes longer to clear
the backlog, though its p99 is a quarter lower. A matching in rounds, as in dcPIM, might close that gap, at the price of the round trips that holds avoid.
