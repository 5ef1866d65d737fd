# A clear connection, and one verdict for a lane

**Problem.** A cut rail paused twelve fenced streams for 32 ms at the median, and 84 at worst. An independent model that profiled the main job found three causes, and built a prototype:

1. Probes and retransmissions sat behind parked puts. So the target first staged about 22 MB, into pages that [a virtual machine is slow to supply](staging-on-a-virtual-machine.md).
2. With `streams` set, waits at the fence counted as 5 to 20 ms of jitter.
3. Each stream of the dead lane was judged by itself, and each verdict doubled the wait for the next.

**Decision.** A lane with two extra streams or more keeps its own connection clear of early puts, and only own connections take retransmissions. The verdict on an own connection closes its lane's streams.
The jitter cap holds whenever streams carry. The wire is unchanged. The rule that spread a verdict among a lane's streams by who had lagged longest is gone.

## What each change gains

The pause in ms, by `stile-bench scenario cut --check stamps`, with a key. Each row was a switch, whose code was not kept.

| `--streams 4`, both nodes on the same four cores of a busy machine; 12 cuts (the first row, 6) | Median | Worst |
|---|---|---|
| Before | 34.8 | 86 |
| **All three** | **4.6** | **6.0** |
| Without the cap | 25.9 | 52 |
| Without the one verdict | 4.9 | 40 |
| Without the clear connection | 9.9 | 75 |

There the longest gap with no cut was 4.1 ms at the median, so most of what is left is the machine's.

| 32 quiet cores, 16 for each node. Three runs in turn, of 8 cuts (default) or 5 | Medians | Worst | Blocks a second |
|---|---|---|---|
| Default settings, before | 3.9, 6.6, 4.3 | 18.6 | 5,870, 5,380, 5,845 |
| **Default settings** | **3.6, 3.8, 2.8** | **5.0** | 6,000, 5,735, 6,135 |
| ...without the one verdict | 3.9, 4.4, 5.4 | 10.1 | 6,570, 5,275, 5,500 |
| ...without the clear connection | 5.1, 4.1, 5.2 | 7.6 | 5,620, 4,930, 5,135 |
| `--streams 4`, before | 7.4, 7.0, 6.4 | 16.6 | 6,210, 5,070, 6,260 |
| **`--streams 4`** | **2.9, 3.8, 2.8** | **4.4** | 6,120, 5,485, 5,570 |

That sandbox keeps its memory, so staging is cheap there, and the old pause was far below 32 ms. No run sent a byte twice before its cut.
Nor did twelve nodes on four busy cores with no fault, before or after, in three runs of 2.7 GiB each.

**Cost.** The default width goes from 12 connections to 15, since the three own connections' threads are then spare. A set number has one fewer on each lane for a fenced train; on quiet cores any loss by that is within the noise.
With `--streams 4` on four cores that were also running a linter, two runs did 603 and 525 blocks a second, against 720 and 668 before. That was not traced, and the default opens no streams there.
In three paired rounds of the main job on those cores, with probation and shared records too, a block took 1.02 (±0.09) times the CPU time, and a train 1.00 (±0.04) times as long. With `--streams 4` both were 1.03, well within the noise.

**The roofline** is about 3 ms: 1 ms before a probe, 0.7 ms for its answer, up to a tick of 1 ms to ask a sibling again, and the copy of one share.

## What failed

- **A clear connection beside a single extra stream,** as in the prototype, was not built. The first doubling would gain nothing, and on a small machine one connection could be left with the whole train.
- **Judging a lane by its probe alone.** In the simulator a probe waited behind its own lane's puts in the link's queue, a sibling's did not, and a sound lane lost three streams. Deliveries by its streams now excuse it.
- **Sending a dead stream's work by its own lane's connection,** which had not been judged yet. The lane now counts as tried.
- **The cap, with nothing else,** had a starved target's fallback dialled, as [it did before](through-the-fence.md#what-a-stall-costs). Capping only while some own connection was idle did not cure that. The dialer now waits longer while a set number of streams is starved.
- **A planted bug for the one verdict** was not caught by 100 seeds of the simulator's `cut` weather, where streams that are judged one by one still meet the 5 ms. Only the benchmark shows its gain.
- **A flag on the wire** to tell the target not to stage was not needed: it can see that two own connections are not parked. An older origin's retransmission may then wait for 20 ms in place of 1.

## The fence

Two cheap changes were tried in the same runs, for the fenced rate. Neither gained, so neither is kept, and the aim of 0.85 of plain sockets is not met.

| Default settings | Blocks a second |
|---|---|
| As it is | 6,000, 5,735, 6,135 |
| The stream that is next spins for up to 300 µs when [its saved work](awake-at-the-fence.md) has run out, unless its node is starved | 5,965, 5,825, 5,645 |
| Four shares to a block, not two | 6,350, 5,555, 5,700 |
| Both | 6,030, 5,015, 5,930 |

The sketch that promised more held three checked shares on each thread, where a thread here holds one and the start of another. That was not built.
