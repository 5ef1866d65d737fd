# Sharing the threads between bulk and small work

**Problem.** Ready tasks took turns in one line. In `scenario storm` a lane with a block on it waited behind 500 peers for
every turn, and the bulk traffic all but stopped. In `scenario stall` the reverse: a light handoff waited behind 24 lanes of backlog.

**Options.**

1. *One line* (8dd6943). Fair between connections, which is the trouble: twelve of 512 get a fortieth of the turns.
2. *Fair by time between peers.* Not built, for the same reason.
3. *Two classes that share the threads by time* (e71f492), seven to one. Bulk at half of capacity needs well over half,
   or its queue is never short. Small work loses little, since its batches grow while it waits.
4. *The same, and a turn ends after one large copy.* Light traffic then waits for one write and not four.

Medians of three runs on a quiet 32-core machine, from an earlier commit, with switches:

| | 1 (with the early probes of that time) | 3 | 4 |
|---|---|---|---|
| `storm`, inward: blocks/s, of about 2,200 offered | 222 | 2,255 | not run |
| `stall`: other peers' p99, ms | 14.8 | 2.1 | 1.7 (worst 3.8) |
| `stall`: the backlog ends, ms | 159 | 157 | 181 |

**Chosen: 3.** Option 4 costs a sixth of the bulk rate for a tail that is hardly shorter.

**Wrong guesses.**

- *A task's class can be learnt from its own runs.* A new connection has had none. The redials of a dead lane counted as
  small work, used up that class's share, and held up the light traffic. They now inherit their endpoint's class (5dad739).
- *What was left of the storm's p99 was the scheduler's.* A trace of long runs showed two other things. All three threads stood in
  `accept` or `socket` for 15 to 30 ms whenever the descriptor table doubled; it is now grown before they start (68d51a1). And when
  500 processes start at once on one machine, they take the cores from the hub.

A third line, for what deadlines hang on, [came later](09-deadlines-on-a-busy-node.md).
