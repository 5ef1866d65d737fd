# Wakeups, again

**Problem.** Three figures were short of their targets for what looked like one reason, the hops between threads: the fetch-add round
trip, the first handoff after idling, and the 17% that fences still cost a pair. The switches for the first two are in 5406117.
Figures are medians of alternating runs on a quiet 32-core VM, unless marked.

## Fetch-add: nothing kept

A trace of one round trip, spinning, in µs from the call:

| The I/O thread has it | `sendmsg` begins | The target's `epoll_wait` returns | It has read | It answers | Ours returns | We have read | The caller has it |
|---|---|---|---|---|---|---|---|
| 1.1 | 2.2 | 9.1 | 11.4 | 11.8 | 18.8 | 20.9 | 21.5 |

All such figures have two modes, by where the host has put the cores: plain sockets take 8 or 14 µs, UCX 11.5 or 16.5, and Stile 15 or 20.7.
With a third thread spinning, Stile is more often in the slow one.

| Design | p50, µs | p99 | Sleeping, p50 |
|---|---|---|---|
| **As it is** | 20.8 | 60 | 95 |
| The caller runs the protocol, and an I/O thread writes | 20.5 | 54 | 95 |
| The caller writes to the socket too | 23.1 | 84 | 100 |
| Spin on the socket and not on epoll (a busy machine; 20.4 and 60 without) | 19.1 | 126 | |
| Spin on epoll without the scheduler's lock (the same) | 21.5 | 61 | |

**The wrong guess** was that the caller's writing would save a hop. It made things worse; presumably because the socket and the endpoint then live in two
cores' caches, as one sends and the other receives.

## Cold handoffs: the caller starts the lanes

| 2 MiB, µs; 24 runs each | After 1.3 s idle | The first ever | Warm |
|---|---|---|---|
| As it was | 1,076 | 1,373 | 482 |
| Idle connections keep their buffers | 1,005 | 1,393 | 482 |
| Lanes are dialled on a thread each | 1,101 | 1,338 | 481 |
| **The caller cuts the block up and wakes the lanes** (a4a2988) | 895 | 1,373 | 472 |
| Plain sockets | 620 | 645 | 346 |

Two other sittings gave 990 against 744, and 1,213 against 846. Waking three threads at once, without the caller doing the work, gave 1,083 in the
second. **We had guessed** that the buffers were the cost. The price is paid in the call, whose p99.9 went from about 50 µs to 100.

## Fences: a parked lane stays awake

Lanes finish their shares of a block at different times, and the early ones park. The last then has to wake them, and all lose that time.

| 18 runs each | Pair, per s | CPU, ms |
|---|---|---|
| Sleep at once | 4,350 (3,340 to 5,027) | 1.17 |
| **Stay awake for 150 µs** | 4,749 (4,163 to 5,879) | 1.15 |
| ...for 300 µs | 4,741 | 1.18 |

An earlier sitting gave 4,064, 4,196 for 40 µs, and 4,550 for 150. So it is about a tenth, within the spread of single runs, and
the spinning costs what the wakeups did. We kept 200 µs (8d3c458), only where such waits have been short and half the cores are idle, so a real network or a
crowded machine does not pay for it. **It does nothing for the trains of a replay** (p99 371 ms against 374), which are held back by filling and checking.

Spinning after *every* bulk run cut a lone handoff from 433 µs to 324, for 40% more CPU. That is what `busy_poll` is for, and not a default.
