# Turns on a busy node

*Partly overtaken: trains are no longer held, since the change to [one rule for a late lane](one-rule-for-a-late-lane.md).*

**The problem.** Under TSan, the [history check on congested links](../tests/history/README.md#on-congested-links) found batches of 3 MiB that took over 3 s, though nothing held
them and neither node had a fault. With three such runs at once, 4 of 9 failed. The release build's longest such waits were 1.8 to 2.5 s.

## What the slow endpoints were doing

We logged each endpoint's lanes and their `TCP_INFO` every 60 ms, each line of trains every round, and the length of every task's run.

Under TSan **the network was idle**. Nothing was unacknowledged or unsent in TCP, and the whole window lay unread at the target, or had yet to be written. Nearly all
the cases involved the node with one I/O thread. That thread was saturated, and came round to each connection every 130 to 300 ms. Three things followed.

1. **Nobody was held.** A round took longer than a lapse, so trains that waited for the node's own thread seemed to have stopped. In a line of 11, up to 8 did, and often none was held.
   The line's rate over 100 ms ranged from 3 to 40 MB/s, so trials of the width were decided by chance. Each train had about 1 MB/s.
2. **Small puts had a quarter of a turn.** A turn ended after 1 ms. That was one frame of 64 KiB of inline puts, but also one copy of 256 KiB or more, which took 5 ms.
3. **One lane of three was used.** Lanes that keep up are presumed to carry gigabytes a second, so one whose round trip was a few milliseconds shorter won every piece. Threads are shared by connection.

In the release build the longest waits were on the lane of 10 Mbit/s, whose puts crawled for 1.5 s beside idle lanes and were not hedged.

4. Small puts that trickle in are progress, so no probe left, and heartbeats carried no report.
5. A lane counted as crawling only for bytes that its socket had taken a round trip ago. A socket that kept taking a little of one long bundle never showed any.

**Wrong guesses:** a window that feeds on its own low pace (it was 2 MiB throughout), TCP's timeouts, and inline batches that keep a turn.

## Options

The longest wait of a train's step that neither a hold nor a fault explains, in seconds, with three traced TSan runs at once. The machine had other work, which varied, so only large differences mean anything.
*Idle* is the longest that a train was held while no step completed in its line, for which the check allows 1.5 s.

| | Runs | Longest wait, least and most of the runs | Waits over 1.5 s, a run | Idle, most |
|---|---|---|---|---|
| Before | 6 | 2.7 to 5.6 | 27 to 45 | 0.7 |
| Lanes go as equals (3), and 4 and 5 | 9 | 2.5 to 5.8 | 25 to 47 | |
| ...and turns of 192 KiB (2) | 3 | 2.3 to 4.2 | 24 to 52 | 0.5 |
| ...or a lapse that allows for the thread | 3 | 3.1 to 3.2 | 19 to 44 | 0.6 |
| ...or both | 3 | 2.0 to 2.1 | 9 to 15 | 0.7 |
| The lapse and a width of three (1), with 3 | 3 | 2.1 to 2.6 | 9 to 11 | 1.2 |
| 1 and 2, without 3 | 6 | 1.6 to 2.3 | 3 to 12 | 1.4 |
| 1, 2 and 3 | 6 | 1.7 to 2.3 | 4 to 7 | 1.2 |
| The same, with a width of five (not traced) | 3 | 2.3 to 3.0 | 16 to 25 | 0.9 |
| **The same, and wider if the first three deliver under a block in a lapse** (not traced) | 9 | 1.7 to 2.7, but 3.7 and 4.5 in two | 3 to 14 | 0.9, but 1.6 in one |

In the first row, gaps in scheduling excused 5 to 9% of the nodes' time. In the last they excused about 20%, so it was a harder test. It failed in 5 of those 9 runs, and in 4 of 6 more at 35 to 72%.
**So this is a gain in the usual wait, and not yet a margin.** Two of the five, and all of the four, only left a hold ended by a close unexercised. Three broke promises, as below.

Part of the gain is only that a wait is now shown as a hold. But the runs also completed more steps: typically 8,400 to 9,000 against 7,100 to 8,300.

For 5, the first version counted a socket as late whenever it had been full for a round trip. The simulator then hedged without a fault in 10 seeds of 400,000, so a lane must have owed its bytes for 750 ms.

## With threads that own their connections

Fix 2 was not kept: [bulk turns](threads-that-own-their-connections.md) are now by bytes, and small pages go as bulk. Under TSan the node with one thread still broke the limit of 3 s in 3 runs of 7 on a loaded machine. Its thread was 93% busy: 30% in page faults
of TSan's shadow memory, a quarter in the shaped links' interrupts, and a quarter in TSan's checks. Huge pages for the shadow did not help. That limit assumes nodes that can fill their links, so [under TSan](../docs/internals/testing.md#what-the-sanitizers-are-not-asked)
it is now judged on nodes with more threads, where the longest wait was 1.4 s. In the release build it is 1.4 to 2.3 s, for gets that share a link with twenty other connections. Hedging those after 750 ms whatever the budget gained nothing.

## What is left

- The wait of 3.7 s was a cold train's first block, from the node with the slow lane. It took 12 s, of which 8 were excused. It was not traced, and is not explained.
- A few trains that move slowly make the others' holds longer, so the margin of *idle* has shrunk, and one run exceeded it.
- Twice the node with one thread reported a lost peer 2 and 37 ms too late. A guess: a held endpoint's timer waits in the line of bulk work, for a whole round.
- Gets took up to 2.5 s, and once took 4.5. That has [an entry of its own](gets-behind-queues.md).
- Inline puts count twice in a flight's bytes, so they have half the window.
