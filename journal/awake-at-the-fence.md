# Awake at the fence

**Problem.** A fenced train ran at 0.55 of plain sockets, and the target is 0.75, at 1.3 of their CPU time, with no spinning. [A trace](through-the-fence.md) had shown that nearly every block
was checked and waiting when its turn came, and that its two threads were asleep.

Figures are GB/s at CPU seconds a GB, with a key, between two namespaces with 16 cores each, on a Zen 3 virtual machine. They are medians of three runs of 0.7 s, taken in turn.
There were six series, each on a fresh machine. **Runs of one variant differ by up to a tenth**, so only the first gain below is certain.
The variants' code, the traces and the sketches were not kept.

## The designs

| In a sketch with no protocol | |
|---|---|
| No order at all | 13.4 at 1.02 |
| Each thread sleeps until its turn | 10.4 at 0.85 |
| Whoever passes the fence lands what others have checked | 9.2 at 1.24 |
| A standing crew of three lands slices of 256 KiB, and fetches its next slice at a block's end | 9.7 at 1.66 |
| Each spins until its turn | 13.1 at 1.49 |

The crew needs no wakeup, but takes twice as long over bytes that another core has checked.

| In Stile; plain sockets did 18.0 at 1.05 | Median | Worst |
|---|---|---|
| Before | 10.0 at 1.20 | 9.9 |
| Only this: a report does not wait for a socket that is being read ahead | 10.5 at 1.18 | 10.0 |
| **Also, woken one turn early, with work saved for then** | 11.5 at 1.37 | 11.2 |
| Woken two turns early: the work runs out | 10.6 at 1.24 | 10.0 |
| Woken one early, but with that work done as soon as it could be | 10.6 at 1.17 | 9.4 |
| Whole blocks; four shares to a block | 7.1 at 0.98; 11.4 at 1.60 | 5.6; 11.2 |
| Fewer, busier threads: nine, not twelve | 10.5 at 1.35 | 10.4 |

The saved work is the start of the stream's *following* share. A second buffer had been tried before, and gained nothing because it was filled at once.
Left empty until one turn ahead, it keeps the thread awake: nine turns in ten found their thread reading, and a block's second copy began 29 µs after the fence, not 74.

| Series | Plain sockets | Before | Now | `pair --depth 32`, on shared cores |
|---|---|---|---|---|
| 1 | 18.0 at 1.05 | 10.0 at 1.20 | 11.5 at 1.37 | 9.6, from 8.0 |
| 2 | 18.4 at 1.07 | 10.2 at 1.21 | 12.8 at 1.44 | 10.0 |
| 3 | 17.8 at 1.07 | 9.8 at 1.18 | 11.1 at 1.39 | 9.4 |
| 4 | 20.5 at 0.87 | 10.9 at 1.19 | 11.8 at 1.52 | 9.4 |
| 5, two builds | 17.5 at 1.08 | 9.1 at 1.39 | 11.8 at 1.46 | 9.3, from 6.4 |
| 6, six runs | 17.0 at 1.15 | 7.5 at 1.42 | 8.8 at 1.77 | |

Where cores are short there is only the cost: on eight shared cores of a Zen 5, `pair --depth 32 --streams 2` did 5.5 GB/s before and after, for 2.1 ms a block in place of 1.9.
Series 2 to 5 also had fewer timers, which were [taken out again](#a-cut-rail). Why the sixth is so much slower both before and after is not known: it had another machine, and a later base.

**So the rate gains a sixth, to between 0.52 and 0.70 of plain sockets, and the target is missed.** A byte costs about a sixth more CPU time than before, which is 1.3 to 1.75 times that of plain sockets.

| Each by itself | Rate, over the design without it |
|---|---|
| Only the first in line has a timer of 1 ms, where each block sets two | +8%, and then -1% in six runs |
| **What is left of the buffer moves to its start**, in place of a ring. The last copy takes 113 µs, not 131 | +4% |
| Huge pages for that buffer, which would cost each thread 2 MiB | +4%, and +3% |
| Fetching the share's place in the region while waiting, then ordinary stores. The fence allows that, since nothing shows | -4%; +7% if paced, since most of a burst of prefetches is dropped, but one run was 7% worse |
| Spinning for up to 200 µs, in place of the work | -3% |
| Stores of 32 bytes; prefetching their source; reads of 32 KiB; waking the next only after the ack | -3 to -9% |
| Three shares to a block; low-water marks; calls of 512 KiB; fifteen streams | no change |

## A cut rail

With one timer for the line, the fifth series paused for 8.1 ms (7.2 to 18.7, nine cuts), where the old code paused for 5.0 (3.1 to 24.4). The guess was that a look which chances on a busy lane now costs a whole millisecond.
The sixth series tried that, with 24 cuts each, a second apart and in namespaces of their own:

| | Median, ms | Worst | Over 10 ms |
|---|---|---|---|
| Not woken early | 7.7 | 20 | 3 |
| Woken early, with one timer | 9.0 | 33 | 8 |
| ...which looks four times as often | 8.4 | 32 | 7 |
| **Woken early, with a timer each, as ever** | 8.1 | 94 | 7 |

The timers' gain did not show again, so they stay as they were. The medians cannot be told apart, but **the tail may be longer, and the one pause of 94 ms was not traced.**
In the fifth series, p99 of the trains of `port` was 204, 208 and 178 ms for three seeds, against 179, 196 and 168 before. That of `rails` was 236, 274 and 534, against 233, 256 and 611.

## The roofline

The guest is told nothing of it, but its cores are on two dies: a cache line takes 50 ns to some, and 235 to the rest. All of them together store 42 GB/s to memory, and one core alone half of that, or 48 µs a MiB.
That looks like the limit of a die's link. Plain sockets store each byte twice, so they can do 21 GB/s, and nearly do.

Behind a fence only one block lands at a time. Half of the time its two threads share a die, and the sockets' own copies take a third of each link. That predicts 105 µs for a block, and hardly less with more shares.
The traces show 92 to 120. To notice the turn, and take the session's lock twice, adds 30 to 50, and one block in fifteen is late. So 13.5 GB/s, or 155 µs a block, is about all that this machine could give, and spinning does not reach it either.
The explanation fits, but was not tested on a machine whose cores can be placed. On Zen 5 one core stores a MiB in 32 µs; no quiet machine of that kind could be had.

**Wrong guesses.** That with wakeups gone, more shares would pay. That the last copy was slow for want of wider stores: on an idle machine every width takes 48 µs.

## A lone block

It takes 540 to 610 µs, against 170 for plain sockets on twelve spinning threads. **The target of 2.5 times is missed.** With `busy_poll`, which is the like of that, it takes 351.
Waking three threads takes 65 µs, their writes 240 to 410, and the target ends 45 to 110 later. Equal shares take unequal times, probably since some of the guest's cores are two halves of one.

| | µs |
|---|---|
| As it is, in two series | 579; 546 |
| Bundles of 256 KiB, to whichever lane is free | 483; 518 |
| ...of 192 KiB | 490 |
| A first write of 48 KiB, to wake the target sooner | 569 |
| Writes of 120 KiB; a low-water mark | 612; 639 |

Small bundles gain a tenth, and are left out. They share a block by the threads' speed, which on real links is not the limit, and they would give most to a lane that drops everything.

## The CPU time of the scoreboard

Neither row has gained. `free` takes 3.95 ms a block, against 1.75 for plain sockets. On this processor the two signatures take 0.95 and the last copy 0.15, so the floor is 1.6 times, above the target of 1.5.
Without extra streams it takes 3.68; low-water marks and more reading ahead change nothing.

`full`, on eight busy cores of a Zen 5, takes 15.6 s against 5.7 (one run each). A block there costs 100 wakeups, of which about 20 read it. Most others are the endpoint's timer, 13 probes and 20 acknowledgements, which buy the quick failover.
With one thread a node it takes 13.2, so gathering slow lanes on one thread could gain a seventh at most. To reach twice plain sockets, it would have to probe less.
