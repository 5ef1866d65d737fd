# Credits for bulk bytes

**The problem.** Behind 32 senders of 16 MiB trains on 1 Gbit/s, a cold 32 KiB transfer took 301 ms at p99 and 2 MiB took 982 ms, and equal senders differed twofold. TCP keeps the queue full and shares the link by connection.
A prototype with a fixed budget on one plain connection had 8 ms. But [holds](taking-turns.md) had once lost 8% in surges, and the budget must be found, since nobody will set it. [The design](../docs/internals/credits.md) is what came of that.

All figures are of real processes with a key on four cores of a shared machine, with links shaped by `tbf`. None is of real cards.

## `stile-bench scenario mix`

| | 32 KiB p50, ms | p99 | 2 MiB p50 | p99 | Largest share to least | Goodput | CPU, s |
|---|---|---|---|---|---|---|---|
| Without credits | 84 | 301 | 460 | 982 | 2.00 | 0.95 | 13.3 |
| The rate is the lesser of two samples, and never falls | 8.7 | 133 to 136 | 30 | 355 to 419 | 1.11 | 0.95 | 16 to 18 |
| It takes three, and falls | 8.1 | 12.4 | 30 | 33 | 1.05 | 0.95 | 19.6 |
| ...and nobody waits for over two rounds | 8.0 | 11 to 14 | 44 | 48 to 59 | 1.11 | 0.95 | 18 to 20 |
| **...or three** | 8.4 to 8.6 | 9.8 to 10.2 | 30 | 31 to 33 | 1.05 to 1.11 | 0.95 to 0.96 | 15.5 to 22 |

Each version is one run unless a range is given.

## Finding the budget

| Option | |
|---|---|
| From delay, as LEDBAT does | Not built. A credit's round trip is the same for one full link as for many slow senders, and a queue at a sender would shrink the budget to nothing |
| Always on | Not built. It would put a lock and a round trip into the main job, which has no contest |
| **The rate that TCP reached, times 2 ms, and slack while the link falls short of it** | It can only be as wrong as that rate is |

**The wrong guess** was that the lesser of two samples is a safe rate. As the queue clears, TCP hands over what had waited behind lost packets, and samples read 133, 143 and 127 MB/s on a link of 124. The slack then chased a rate that did not exist, up to 4 MiB, for 2.5 s.
Now it takes three samples to raise the rate, and it falls when half as much budget again brings no more.

## On separate rails

An independent model that tested priority found that **credits gained nothing on three rails,** which is how Stile is meant to be wired. All the figures above are of one link. The receiver gave credits up within half a second, again and again.

`scenario mix --link-mbit 333 --rails --seconds 8`, on a busy machine. Each row adds to the one above, but for the third.

| | Runs | 32 KiB p50, ms | p99 | Largest share to least | Goodput |
|---|---|---|---|---|---|
| Without credits | 1 | 90 | 309 | 2.2 | 0.98 |
| With them | 1 | 90 | 282 | 2.1 | 0.95 |
| Only a larger least budget: 6, 12 and 24 pieces. Not kept | 1 each | 10; 96; 59 | 88; 257; 146 | 1.4; 1.7; 1.2 | 0.90; 0.91; 0.97 |
| A credit names a card, and each card has two pieces | 2 | 88 to 90 | 171 to 181 | 2.2 to 2.5 | 0.95 to 0.97 |
| Slack that chased a wrong rate is forgotten with that rate | 4 | 11 to 14 | 26 to 173 | 1.1 to 1.5 | 0.92 to 0.94 |
| The fallback's bytes are no part of the rate | 4 | 10 to 13 | 17 to 170 | 1.1 to 1.4 | 0.93 to 0.94 |
| The rate rises no higher than its recent mean | 3 | 11 to 13 | 22 to 90 | 1.3 | 0.93 |

Naming the card was enough on three rails of 1 Gbit/s, where p99 fell from 83 ms to 12. **The wrong guess** was that idle cards were the whole cause. On the slower rails the rate also read 8 to 12% too high, since the first collapse moves work to the fallback, and three links take longer to hand over what had waited.
The long p99s are runs in which credits were still given up once, for a second. The last two rows' gains are within the noise.

On a quiet machine, three runs of the final code had a median of 13 ms and a p99 of 27, 28 and 85, with a goodput of 0.93. One without credits had 90 and 299 ms, and 1.01, which counts the fallback. So **the target of 20 ms is missed on rails.** Two pieces on a card of 333 Mbit/s are 3 ms, and a cold transfer meets that queue four times.

## Between busy nodes

`scenario fleet --nodes 12 --load 0.85 --link-mbit 300 --queue-ms 20 --only control --seconds 10`, one run each:

| | Handoffs a second | Train p50, s | p99, s | CPU, s |
|---|---|---|---|---|
| `STILE_CREDITS=0`, three runs | 150 to 151 | 1.15 to 1.16 | 3.87 to 4.19 | 15.0 to 16.9 |
| Four senders are a contest; slack up to 32 ms, with probes for a higher rate | 135 | 1.29 | 5.04 | 21.0 |
| ...but give up after three samples with more slack than budget, and begin only on a link that is as full as it has been | 148 | 1.25 | 4.28 | 17.6 |
| **...and eight senders are a contest** | 149 | 1.11 | 4.14 | 16.8 |

So the old loss came back at first, for the old reason: a sender that has credit is busy with another receiver, and a metered flow loses to an unmetered one in the sender's queue. Credits now step aside there.
To gain in an all-to-all, senders would have to order their own link too. That is not built.

## The order

Shortest *remaining* first would starve equal senders: a sender shows only its window, so the one that is being served always looks shortest. The prototype's 128 senders differed 15.8-fold. So a train's size counts from its start, and long ones take turns.

With only one credit in eight for the oldest, the history check on congested links could leave a long train an eighth of its share while short batches keep coming, and it allows a step 3 s. So nobody waits for more than three rounds of its class. With two, a block that needs one whole round was often stopped for another.
On four cores that check keeps every promise of safety, but is too starved to judge time. Its steps took 1.75 s at p99 with credits, and 1.66 s without.

## What it costs

A metered piece is a bundle, a credit and an acknowledgement of its own, so the CPU time of `mix` rises, as the table shows. Without a contest, a read from another machine costs a virtual call and a few loads, and an endpoint has one more pointer.

Nodes that are short of cores take long over each credit, which looks like a slow sender, so they give credits up. With six tests on four cores, or under TSan, that happened again and again.

The [pacing delay](../docs/internals/protocol.md#a-crowded-link) stays. It governs nodes of 0.3, and whatever credits step aside from.

## Priority

An endpoint for each class of transfers would have broken the promise that a failed push never lands over a later one. So they share one, which takes the class of the most urgent.
Linux derives a band of `pfifo_fast` from the old meaning of the DSCP's bits, which would put both AF21 and AF11 in its lowest, behind a strict priority. The socket's band is set back.
