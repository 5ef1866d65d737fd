# What a cold train costs

**Problem.** Among 64 nodes, trains of four 32 KiB blocks took 1.7 times the CPU time of plain sockets, and 2.7 times their p99. The aim was 1.5 for both. Just under half of those trains are cold.

**Counting.** A preloaded library logged the I/O threads' system calls. Key operations were not the cost: a pair's X25519 secret is remembered, and no hash is among the profile's first twenty lines. (The benchmark's lookups have made that secret beforehand, which flatters it.)
A cold train woke the origin's threads eight times and the target's four, where four and three are needed: the call, and one at each end for each of the three round trips after TCP's own.

| Waste | Change |
|---|---|
| The endpoint woke on the first thread, and then woke its lane's | An endpoint with no connection waits on the thread of the lane that it will dial, if that has started |
| Opening and share, response and hello, and verdict and welcome were two segments each | `MSG_MORE`, and a push if nothing follows in that turn |
| On loopback, a wakeup to learn that TCP had connected | It is asked at once |
| The endpoint's 1 ms timer and the listener's 100 ms one fired with nothing to do | A thread that has lately slept for 3 ms asks its first timers whether they are still needed |
| A listener that a burst had moved handed every connection to another thread | It goes home after a pause |
| `schedstat` was read once a train, 2% of the profile for the `open` alone | Once a second while the thread's load is under 0.2 |

For each train, cold or warm, wakeups fell from 8.7 to 6.8, signals between threads from 2.0 to 1.0, and readings of `schedstat` from 0.98 to 0.15. The run's TCP segments fell by a third.
Those counts are from before the timers' change worked: it first went by the thread's usual wait, which a handshake's short waits pull down.

**Result**, over plain sockets, on 32 quiet cores, in turn. The changes were not timed one by one, since all together are barely above the noise.

| | Before | After |
|---|---|---|
| CPU time | 1.52, 1.77, 1.73 | 1.63, 1.59, 1.57 |
| p99 | 2.01, 2.95, 2.99 | 2.67, 2.50, 2.77 |

These were measured while an idle endpoint also *started* its lane's thread. Tests showed that this broke the rule that threads start when needed, and it was taken out. The benchmark opens its endpoints before
its threads have started, so up to 0.3 wakeups a train have come back there, and it has not been measured since.

**Both aims are missed.** The guess that wakeups were most of the cost was wrong. The profile is flat: a quarter is our own code on cold caches, with no function over 2%, and a seventh is `sendmsg`.
The p99 is a cold train's, whose data leaves two round trips later than plain sockets' does. Sending it with the hello would save one, but a write's deadline is in the target's clock, which comes with the welcome.

**Overload.** When every machine is late, each cold endpoint widened after 1 ms, and made 2.5 connections a train. A node now keeps one estimate of how long its hellos take to be answered, and gives a cold endpoint's one lane
as long, up to 50 ms. Its gain in a large fleet has not been measured. At first it held for connected endpoints too. The p99 behind a failing port was then worse in three pairs of three (180, 218 and 384 ms against 169, 203 and 236).
For cold ones alone it is the same (183, 222 and 173 against 186, 215 and 177), on eight cores of a busy machine.

## What limits it

Measured again at 42ce57ad, on 32 quiet cores, in turn. Nothing here was kept.

| | CPU, s | p50, µs | p99, µs |
|---|---|---|---|
| Plain sockets | 4.75, 4.17, 4.50 | 262, 240, 252 | 588, 456, 526 |
| Stile | 6.78, 6.49, 6.90 | 638, 608, 648 | 1,397, 1,313, 1,441 |
| ...with one I/O thread, for warmer caches | 6.44, 6.13, 6.33 | 604, 585, 603 | 1,424, 1,270, 1,324 |

So the ratios are 1.43 to 1.56 for CPU time and 2.4 to 2.9 for p99. One thread would give 1.36 to 1.47. To have that by default, a connection would have to reach its lane's thread with its first block,
which puts a move in the way of every cold block, for 6% of a light load. Not built.

**The p99 cannot reach 1.5 with this handshake.** Plain sockets connect before the clock starts, and a train is one crossing. A cold train of ours is seven: TCP's round trip, the key's, the hello's, and the data.
The 0.85 ms between the two p99s is about 0.14 ms for each of the six more, and 1.5 times leaves room for two. That would take data in the first flight, before the peer has proved who it is.

A wrong guess: unmapping scratch buffers and page faults were 9% of a whole run's profile, but most of that is the benchmark's lookups, before the clock starts. While trains run, sleeping and waking are 30%.

**`cores`**, with blocks of 2 MiB, is flat too. These are samples of one profile of each on four cores, scaled so that checking the blocks costs the same, in hundredths of plain sockets' total:

| | Plain sockets | Stile |
|---|---|---|
| The harness's own code | 23 | 23 |
| The kernel's copy into the socket, which signing has warmed | 17 | 4 |
| The rest of the kernel | 59 | 75 |
| Signing and checking | | 16 |
| The copy from checked bytes to the region | | 3 |
| Our other code, and libraries | 1 | 16 |

The key's two passes and the last copy cannot go. The rest is probably shorter reads and writes, and more wakeups, on three connections for one. Stile fell behind in that run and so worked in larger batches, which flatters its 1.38.
