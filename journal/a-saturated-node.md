# A saturated node

*Partly overtaken: holds, the budget for hedges and the mode for congestion gave way to [one rule for a late lane](one-rule-for-a-late-lane.md).*

**The problem.** When the whole fabric falls silent, no endpoint may stand still for a second: by then its work must be on the fallback. Under TSan, a node with one
I/O thread took up to 2 s. It took the silence for congestion, waited 375 ms to hedge, and paid for its hedges from a budget. But under TSan a block takes
up to 0.96 s with no fault at all, so that proved little. We wanted a history that fails in a release build, at the usual limits, under a load that keeps well
inside them when nothing is wrong. It was written from the documents, without reading the transport.

## The loads that were tried

All ran at 4a431a7, on eight cores of a shared machine, whose speed varied twofold from run to run. Node 0 has the one thread, which ran for 90% to 99% of the time unless
the row says otherwise. "Out" and "in" are further endpoints from and to it, for each of its three peers. Each keeps a fixed number of steps outstanding, two unless stated.
The figures are the longest that any endpoint stood still, in milliseconds: with no fault, and in three to nine silent fabrics. Each row is one run.

| A step is | Out, in | No fault | Silent fabric | |
|---|---|---|---|---|
| A block of 2 MiB | 8, 8 | 194 | 589 | |
| | 16, 16 | 505 | 655 | No blip came first |
| | 4, 4; 16 steps | 134 | 495 | |
| | 16, 16; 8 steps | 736 | 1,104 | Too near the limit with no fault |
| | 24, 0; 16 steps | 463 | 1,112 | One silence of five failed |
| | 12, 0; 32 steps | 271 | 625 | |
| | 0, 32; 16 steps | over 2,000 | 1,949 | The senders call it congestion, and are held, with no fault |
| The same, and only one peer's fabric is silent | 8, 8 | 205 | 796 | |
| | 12, 12 | 518 | 987 | |
| | 14, 14 | 404 | 866 | |
| | 16, 8; 4 steps | 558 | 1,065 | One of six failed |
| The same, from a card without segmentation offload | 2, 0 | over 1,500 | 1,324 | Much like TSan. The thread ran for 73% |
| With three segments at a time | 2, 0 | 527 | 841 | 86% |
| A block, a fence and a get of it | 8, 8 | 459 | 800 | |
| 256 KiB | 64, 0 | 920 | 1,482 | Taken while they were still connecting |
| 2,048 puts of 1 KiB | 8, 0; 8 steps | 221 | 489 | |
| 16,384 puts of 64 bytes | 8, 0 | 257 | 649 | |
| 131,072 puts of 8 bytes | 2, 0; 1 step | 270 | 509 | |
| 4,096 puts of 16 bytes | 0, 32; 4 steps | 97 | 461 | |
| | 32, 0 | 204 | 1,035 | One of six failed |
| | **48, 0** | **322** | **1,436** | **Nine of nine failed** |

**Blocks could not show it.** The false belief in congestion is real in a release build. A blip of 50 ms on the fabric brings it on, hundreds of hedges are then refused, and a lone
probe stands still for about 490 ms, against 100 ms without it. But that only adds 400 ms to a block's time in the queue. To pass a second, the queue must be
half a second long already, and then the machine's mood decides. Losing the lanes one by one, resetting them in the silence, or losing packets first added nothing.

**Many endpoints of small work did.** There a silence costs four or five times what the queue does, since each step of a failover waits for the thread again.
That is the load of [`run.py --saturated`](../tests/history/README.md#on-a-saturated-node). The endpoints join one at a time: when all 144 connected at once, a probe took 0.9 s with no fault.

**A wrong start.** The first runs left the usual work at its full pace, by mistake. All eight cores were busy and the thread got 60% of one, in slices too short to be
recorded as gaps. That is starvation, not saturation. The history now asks the kernel how long the thread ran.

## Sizing the load

A review found the fixed crowd wrong as a gate. It is a closed loop, so its waits measure the CPU: one binary did 560 to 1,700 batches a second as the host got busier, and the
longest wait with no fault went from 260 to 840 ms. So the driver now sizes the batch before the calms, for a longest wait of about 250 ms, and a run whose control fails is not judged.
The limits, faults and seeds are the same. So are the endpoints, whose handshakes bring on the early `peer_failed`. It was to be accepted only if it still failed at 4a431a7:

| Seed | Puts in a batch | No fault, ms | Silent fabric, ms | Standstills over 1 s | Early `peer_failed` | Time with cores withheld | Verdict |
|---|---|---|---|---|---|---|---|
| 1 | 2,717 | 211 | 1,160 | 19 | 4 | 20% | Failed |
| 2 | 6,574 | 296 | 1,247 | 18 | 0 | 0% | Failed |
| 3 | 6,911 | 359 | 1,446 | 114 | 9 | 50% | Not judged, for the withheld cores |
| 3, again | 2,816 | 188 | 1,143 | 11 | 7 | 1% | Failed |
| 4 | 3,752 | 350 | 1,346 | 114 | 7 | 0% | Failed |

**What sizing cannot do.** The host's speed changes within a run too: the calms saw 890 to 2,960 batches a second, for an aim of 1,800. And a handshake costs the same with any batch.
We tried the whole crowd under ASan, with the cure below. One run passed, and the other had five early `peer_failed`, those that we looked at just after the outage of 1.5 s.
So ASan keeps its quarter of the crowd, in longer batches. The whole was [tried again](#the-whole-crowd-under-asan), and still fails.

The next section's figures are of the fixed load, which is now `--batch 4096`.

## What the history shows

It breaks two rules, and making the hedges of a stopped lane free (817a8a3) mends neither, though next to none are refused any more.

- **Work reaches the fallback late.** By node 0's snapshots, nine endpoints in ten still call a fabric lane up after 350 ms of silence, and have not dialled the
  fallback. Most move between 450 and 800 ms, and then need one or two turns of the queue.
- **A living peer is called failed.** After an outage of 3 s, node 0 takes over 1.2 s to connect its 165 endpoints again. So a reset that began a second before
  the outage ended gets `peer_failed` a second after it. A few steps fail in the outage of 1.5 s too.

| Longest standstill, ms: with no fault, and in a silent fabric (early `peer_failed`) | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 4a431a7 | 322, 1,436 (19) | 341, 1,476 (17) | 456, 1,443 (11) |
| With free hedges | 268, 1,273 (6) | 515, 1,482 (20) | 393, 1,480 (23) |
| The same under ASan, with a quarter of the crowd | 237, 1,188 (0) | | |

A silence lasts 1.5 s, so figures near that may hide longer waits. The run with 515 ms also failed its own control: the machine was slow then.
Under a load of blocks, free hedges do help: the longest wait of a small step in a silence fell from about 490 ms to between 200 and 390.

## The whole crowd under ASan

A quarter of the crowd hid what the whole showed: the early `peer_failed` above, and later a standstill of 1,435 ms. So ASan was given all 48 endpoints to each peer again, with shorter batches.
These runs had four cores of a busy machine, where the gate gives eight, so **none had its time judged**. In the last three the saturated thread was given a core to itself, and all else shared three.

| Seed | Puts in a batch | The thread ran for | No fault, ms | Silent fabric, ms | Excused for want of a core |
|---|---|---|---|---|---|
| 1 | 380 | 68% | 256 | 695 | 2% |
| 2 | 512 | 70% | 327 | 977 | 4% |
| 1 | 693 | 98% | 235 | 702 | 34% |
| 2 | 885 | 98% | 233 | 885, or 1,195 with nothing excused | 26% |
| 3 | 890 | 98% | 232 | 707 | 24% |

In those three no rule objected, of time or otherwise. The margin is small in any build: on eight cores the release build stood still for 872 ms of the 1,000 that it may, and ASan with a quarter of the crowd for 668.

In the gate, on eight cores and with its time judged, it stood still for 1,150 ms. That is [an open bug](bugs/whole-crowd-stands-still-under-asan.md), and the gate has the quarter as before.
