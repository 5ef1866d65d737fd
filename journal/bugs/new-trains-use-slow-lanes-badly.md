# New trains on a full link used their lanes badly, and a first block could take 3 s

**Status:** fixed in part: the tail is shorter, but a first block has still taken 2.85 s, where the congested history allows 3.

**Found by** repeating the start of that history's convoy, after [an earlier fix](trickling-lane-keeps-its-share.md) had left a thin margin.

**How it showed.** Twelve new endpoints begin trains from a node with two full lanes of 200 Mbit/s and one of 10. Each gets about 600 KB/s on a connection, so a block takes 1.7 s if both good lanes are always busy. The slowest took up to 3.03 s.

**Cause.** Traces showed five things, each worth a few tenths of a second. All come of rules that were made for fast lanes.

- A lane on trial was presumed a thousand times faster than it was. It took the whole window of 256 KiB, while its measured sibling was idle.
- A lane that still held its first bundle kept the window full, with the same result.
- The slow lane, being untried, was given up to a third of a block.
- It then delivered about an eighth of what its siblings did, so it hardly lagged, and kept the oldest piece for a second or more.
- Older trains on trial went back to [long bursts](late-train-starves-on-its-own-link.md).

**Fix.** Where even the best lane trickles, none is presumed over twice as fast as that (`Striper`), and an idle one may take a piece beyond the window (`Origin::takers_beyond_window`).
An untried lane beside a slow one takes one piece first. A lane that needs over 300 ms for a piece lags at under half its sibling's rate. Bursts go by what a slow lane has proved.

| On six cores of a shared machine | Starts | The longest wait of a start: median, and worst | Over 2.5 s |
|---|---|---|---|
| Before | 51 | 2.3 and 3.03 s | 15 |
| With the first, third and fourth cured | 48 | 2.3 and 2.80 s | 8 |
| With all five | 36 | 2.1 and 2.85 s | 1 |

The rows pool runs of trial builds and of the code that was kept. The idle lane's piece alone made it worse (3.5 s), since siblings that are never idle excuse a lane that crawls.

**Cost.** A lane may hold a piece beyond the window, and an untried one beside a slow one needs a round trip more to get going. In the simulator's congested weathers fewer bytes are sent twice than before, and trains take as long.

**What is left.** Some older connections still get three or four times what a new one does. Each try of the slow lane holds up the oldest work for half a second or more.

The change moved the simulator's seeds. One of the million then had a rejected batch of which only an empty put had been applied. That is `cancelled`, as documented, but the ledger went by bytes written. It now counts such a put.

**Test.** `SlowPaths.*` in tests/protocol/slow_paths_test.cpp, of which four fail with the rules turned off. The history is unchanged.
