# A storm of dials

**Problem.** `scenario idle` was meant to measure nothing happening. It first connects 261,632 pairs, 15,000 a second,
which takes most of 32 cores. At 06ab0dd it never got there, in three runs out of three: a sixth of the pairs
connected, there were 14 to 20 million dials where 0.8 million were needed, and 167 to 2,503 false peer failures. Ten seconds
after the load had ended, the nodes were still using 31 cores.

**Cause.** A connection that says nothing for 150 ms gets a rival, and a rival that says nothing is replaced. A
handshake takes eight turns on a thread. Once a turn is 20 ms in coming, no rival lives long enough to finish, every waiting
endpoint dials 27 times a second, and the dialling alone keeps the turns slow. The deadline did not end it, because a
process does not count its own pauses against its peer.

**Options.**

1. *Exponential back-off.* An outage of 1.5 s must fail nothing, so the last gap has to stay short. Not built.
2. *A limit on each node's dials.* One that 512 nodes on a machine can afford, about 100 a second, would not get one node back
   to 511 peers before the deadline. Not built for this; the limit for a dead port is twenty times higher.
3. *Ask the kernel whether the peer has acknowledged our bytes.* That shows a slow peer, but a proxy that has lost the bytes
   looks the same. Not built.
4. *Look at our own timers.* One slow node cannot start a storm: its 511 peers make 14,000 dials a second between them.
   It takes diallers that are slow themselves, and they can tell, because their timers run late.

**Chosen: 4.** A node waits 32 times its last timer's delay before it dials a rival or the fallback, or gives up on a dial.
In the last 600 ms before the deadline it dials regardless. It is about ten lines, and a node that is on time behaves as before.

A harsher case, for counts and not for times: `taskset -c 0-3 stile-bench scenario idle --nodes 160` offers four cores five
times what they can do. One run each, on a busy machine, and two of the second:

| | Handoffs done, of 25,440 | Dials | False peer failures |
|---|---|---|---|
| Before | 705 | 1,358,231 | 0 |
| Waiting 32 delays | 25,315 and 25,419 | 96,393 and 83,862 | 71 and 13 |
| ...and remembering the worst recent delay | 25,308 | 83,319 | 100 |
| ...or instead discounting own pauses from 20 ms, not 100 ms | 25,440 | 79,923 | 0 |

**A wrong guess** was that the remaining failures came from a noisy estimate of the delay: the third row. Printing the
failed endpoints' lanes showed handshakes that were moving, one step in 350 ms. Much of their 2 s had gone in timers that were late by
less than 100 ms, which counted as the peer's silence. The last row is what we kept. It is no guarantee: a node that is on
time cannot tell a peer that is starved for 2 s from a dead one, and must not try.

**Result.** At 21309b1, with the load unchanged, every pair connects, with 0.85 million dials and no peer failure.

**Not needed**, [we thought](receiver-credit.md). We had expected to add receiver credit against incast. `scenario hot` met its targets without: TCP's
windows push back, an endpoint has 8 MiB in flight, and connections take turns. [The page on scale](older-figures/scale.md) has the figures, and what that costs in
kernel memory.

## The listener was the bottleneck

False peer failures came back: `idle` failed in three rounds of five at 8d3c458, and in one of five after [a fix](09-deadlines-on-a-busy-node.md).
This time we printed every lane of every endpoint that failed. Most were at their fifteenth dial and *had never been challenged*, while their own
timers were nearly on time. So it was the target. A listener took 16 connections a turn, one turn among hundreds, and its queue
filled with rivals that had been given up before they reached the head. "One slow node cannot start a storm" was wrong.

200 nodes on four cores, four such runs at once, on a busy machine:

| | Handoffs done, of 39,800 | False peer failures |
|---|---|---|
| Before | 23,032 to 32,094 | 92 to 211 |
| 512 accepts a turn | 36,100 to 39,734 | 37 to 396 |
| 256, and the listener itself challenges them and drops the dead | 39,770 or more | 0, 6, 8, 21 |
| **...and with no lane up, a dial keeps its place beyond 2 s** (19d5e51) | 39,795 or more | 0, 0, 0, 0, 0, 1, 2, 5 |
| ...and the first challenge and welcome restart the deadline | 39,786 or more | nine runs with none; 1, 1, 9 |
| ...that, and no rivals for a dial until the end | 18,232 to 39,800 | 0, 8, 13, 29 |
| ...that, with rivals, and new dials behind all else | 33,550 or more | seven runs with none; 3 |
| 19d5e51, and no cold endpoint starts while 12 handshakes wait | 26,206 or more | none in eight runs |

We had expected fewer rivals to be the cure, and had begun to design for it; the sixth row says otherwise. Counting a handshake as progress was built, with tests, and
taken out: an older test rightly objected that it bends promise 6, and it bought little. Holding back cold endpoints ends the failures, but the work is done much later, and a dead peer would be found late.

At 512 nodes, ten runs of ten have since connected every pair.
