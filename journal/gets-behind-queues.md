# Gets behind queues

*Overtaken: gets and puts are now judged alike, by [one rule for a late lane](one-rule-for-a-late-lane.md).*

**The problem.** The [history check on congested links](../tests/history/README.md#on-congested-links) allows a train 3 s for a step, unless it is held or there is a fault. It failed now and then.
Passing runs had little to spare: their longest wait was 1.5 to 2.8 s, nearly always a batch of 3 MiB of gets, and mostly to or from the node with a lane of 10 Mbit/s.

We found that by judging kept histories again with every limit scaled down, until a rule objected. Twenty-eight runs in a row had passed, and had shown nothing.

## What the slow batches were doing

We logged each lane of each such endpoint at every tick, and the sockets of the slow node twice a second.

1. **One lane had them all.** Gets were shared out by estimates that come from puts, which go the other way, and by bytes that had not arrived, which for gets are none.
   A lane whose replies came no slower than its sibling's had "kept up", and doubled its rate each time. It reached 4 GB/s while it fetched 1 MB/s.
2. **The slow lane had the whole window,** for the same reason, or else the last piece of a batch. Either cost up to 750 ms.
3. **A failed get stopped all hedges.** Nothing after it is ever settled, so the sound lanes seemed to owe their replies for ever, and looked no better than the slow one.
4. **A connection got 0.5 MB/s of a link of 25,** beside ten or twenty others, of which some got 5. Those that were slow had windows that they did not fill.
   We think that this is the kernel's limit on what one socket may have in its own host's queue, which is two small packets for a connection that has never seen a short round trip. We did not prove it,
   and know no socket option for it. Puts suffer alike, and it sets a floor of about 1.5 s here.

## Options

The longest unexplained wait in each run, in seconds, under ASan and three runs at once.

| | Runs | Least | Median | Most |
|---|---|---|---|---|
| Before | 12 | 1.5 | 2.0 | 2.6 |
| Mend the estimates: count the replies that are owed, believe their rate, and begin no trial meanwhile | 9 | 1.4 | 1.7 | 2.6 |
| ...and forget what follows a failed get (3) | 12 | 1.4 | 1.8 | 2.9 |
| No estimates: a lane asks for 80 ms of its own replies' rate, or one piece; and 3 | 12 | 1.4 | 2.0 | 2.5 |
| **...with that rate smoothed, and no piece near the end of an epoch for a slow lane** | 15 | 1.1 | 1.5 | 2.0 |

In two thirds of the last row's runs the machine had other work, which excuses some time.

**The wrong guess** was that the estimates could be mended. Each repair left another way to be wrong by a hundred times: a trial, a pause, a connection that had only carried puts.
A lane that asks for more only as its replies come can be wrong by one piece.

The first version of that believed each bundle's rate. A bundle that a twin had settled showed 144 MB/s on the slow lane, which then took the window after all. A review found three more faults:
a lane that lost its gets kept its rate and took their reissues, a lane with puts in front had no limit, and one that was left out was never tried again.

On open links nothing changes. Against the commit before, three runs each: pulled pages of 4 KiB, 2,868 to 2,956 blocks a second against 2,429 to 2,961; and 24 nodes of puts at 0.85 of
their shaped links, 292 to 293 handoffs a second against 294 to 295. A pair's handoffs ranged from 2,930 to 5,628 against 2,770 to 5,494, in 18 runs of 2 s each.

## What is left

- Gets [take no turns](taking-turns.md), and only puts show that a network is congested. So a fleet that only pulls has none of this.
- A piece on a slow lane can still hold up the end of a batch, once in 6 s.
