# Through the fence

**Problem.** A fenced train ran at half the rate of a released one, and its threads spun to get that far. Only the last copy of a block has to wait for the block before it.

Figures are GB/s and CPU seconds a GB, with a key, between two namespaces with 16 cores each, on a **Zen 3** virtual machine, where lanes are signed with UMAC. They are medians of three.
Plain sockets on twelve threads did 17 to 20 at 1.0. Differences under a tenth are noise. Nothing here was timed on a newer processor.

## A sketch with no protocol

Twelve streams, a checksum and the last copy; with no order it did 13.1. Its code was not kept, nor that of the variants below.

| A stream's share of a block | 256 KiB | 512 KiB | 1 MiB | 2 MiB |
|---|---|---|---|---|
| **Each thread checks its share ahead, sleeps, and lands it in its turn** | 9.8 at 1.10 | 10.0 at 1.03 | 7.4 at 0.80 | 4.6 at 0.67 |
| Whoever passes the fence lands what others have staged | 8.4 at 1.43 | 8.8 at 1.35 | 8.6 at 1.20 | 6.8 at 0.91 |
| The first, woken a block early, and spinning from then | 11.1 at 1.63 | 10.8 at 1.37 | 12.1 at 1.12 | 4.9 at 0.81 |
| The first, always spinning | 11.8 at 1.59 | 10.0 at 1.70 | 12.6 at 1.52 | 12.2 at 1.44 |

Landing another core's bytes takes half as long again, which eats what it saves in wakeups. A second buffer for each thread gained nothing: once the turns are the limit, every buffer is full.

## In Stile

| Twelve streams, each row on top of the last | GB/s | CPU |
|---|---|---|
| No spinning, no reading ahead | 5.9 | 1.39 |
| Shares are read *and checked* ahead | 7.7 | 1.57 |
| Streams take shares in rotation | 8.1 | 1.71 |
| Four shares to a block, not eight | 9.3 | 1.46 |
| **Two** | 9.3 | 1.22 |
| **[A core for each thread](streams-by-load.md#a-core-for-each-thread)**, in another series, with the default width | 8.5 to 10.7 | 1.16 to 1.26 |
| The code before all this, in that series | 10.5 | 1.73 |

| Left out | GB/s | CPU |
|---|---|---|
| Whole blocks | 5.6 | 1.04 |
| The next two are woken early, and spin | 11.3 to 12.1 | 1.40 |
| They are woken early, and sleep again (four shares) | 9.6 | 1.41 |
| The waker yields its core; a low-water mark while parked; half the window | no change | |
| Calls of 512 KiB (four shares) | 8.3 | 1.29 |
| `busy_poll`, for those who ask | 12.6 | 1.91 |

So the rate is what it was, 0.54 of plain sockets, for a quarter less CPU. **The target of 0.75 is missed.** Where both processes share their cores (`pair --depth 32`), the rate *fell*, from 8.8 and 9.9 to 7.6, for 2.2 ms a block in place of 3.0 and 4.0.

**The roofline.** A trace of every read shows that the turns are the limit: 94% of blocks were checked and waiting when their turn came. To wake a thread costs the waker 22 µs there, and the thread runs some 45 µs later.
A core lands 10 to 12 GB/s. So a block in *k* shares takes about 45 + 22*k* + 190/*k* µs, which is 175 to 185 at best, or 11.5 GB/s. The target needs 140. Only a thread that is awake when its turn comes can beat that,
or a machine with cheaper wakeups and faster stores. Waking early is the cheapest way to be awake, and was left out because it spins without being asked. [A later design](awake-at-the-fence.md) fills that wait with work.

**Wrong guesses.** That whole blocks would be best, since they need one wakeup. And a strict rotation, in which each of the origin's threads waited for the one before it to wake.

## What a stall costs

With reading ahead in the tests' rig, a stall cost three lanes 10.3 ms where it had cost 2.2. Nearly all of it was the allowance for jitter, which on fast paths is the time that a target takes to report.
A path whose rate has collapsed now gets none beside an idle sibling that has met no queue: 6.6 ms, and 5.7 with streams. Presuming a faster copy changed nothing.

That hid a loss, which a review of the tests found: the slower three-lane control was those tests' bound. On the old rig a wide train's gap had grown from 2.2 ms to 7.5 for one lane, and from 5.3 to 10.8 for the whole fabric.
Larger shares wait longer, and less evenly, for their turns and for reports, and that was taken for jitter. While streams carry, a fast path's samples are now capped near its shortest, which by itself gave 2.2 for one lane.
(Dropping them froze the jitter: 7.2.) A whole fabric was still hedged lane by lane, each time doubling the wait: 29.8. Its streams are now hedged together if none moves. The gaps are 2.2 and 5.3 on both rigs.
With `streams` set there is no cap, since with it a starved target had its fallback dialled. So there a failover can still take longer than it did.
On real sockets a cut rail paused a train for 6.0 to 6.2 ms (worst 17) before all this, for 6.2 to 9.3 (14) without the cap, and for 4.1 (6.2) with it, on another host. There `pair --depth 32` did 6.8 GB/s, and sent nothing twice.

Seed 688707 had the same cause. Each trial of a lane 76 times too slow was waited for with its own jitter, for 270 ms, and the sound lane ran dry. A path that has always lagged gets none either:
that train took 1,960 ms in place of 2,376, and p99 of 1,500 uneven seeds fell from 2,230 to 2,146.

## Not gained

A lone block takes 500 to 620 µs, as before, against 165. Its three threads start after 60 µs and each need 300 to sign and write a share. Eight streams were no faster (580 and 700), since each wakeup costs the caller 22 µs.
