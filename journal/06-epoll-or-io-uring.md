# epoll or io_uring

**Choice: epoll.** io_uring was no faster beyond the spread of the runs, and a third slower where
threads sleep between small operations. It is in `3811ddd`, and `9d4c6dc` removes it.

## The problem

With epoll, a connection pays one system call to re-arm its watch, and an earlier timer pays another.
A ring takes both along with the next wait, and a spinning thread can watch it with no system call.

## The options

1. **One epoll set** for all of a node's threads, with one-shot watches, a timerfd and eventfds.
2. **A ring for each thread** (`SINGLE_ISSUER`, `DEFER_TASKRUN`, a registered descriptor). Polls and
   timeouts ride with the wait, and I/O threads wake each other with `MSG_RING`, several in one call. It
   falls back to epoll where io_uring is forbidden. It passed `./dev test`.
3. **Transfers through the ring too.** Not built. One that waits in the kernel keeps its region pinned
   and could land after its twin, so each would have to be non-blocking and reaped at once. That is
   the same copy behind the same one system call.

## The numbers

A virtual machine with 32 AMD EPYC cores and Linux 6.18, over loopback, the two builds taking turns.
Each cell is the median, and then the best and the worst. No run had a wrong answer.

Ten runs each of `stile-bench pair --seconds 1`, on `171973e` without and with the change:

| case | measure | epoll | io_uring |
|---|---|---|---|
| `--depth 8` | handoffs/s | 3,915 (4,455 to 3,229) | 3,934 (4,436 to 3,406) |
| | CPU ms each | 1.24 (1.10 to 1.55) | 1.26 (1.03 to 1.51) |
| `--depth 1` | p50 µs | 447 (414 to 513) | 440 (349 to 487) |
| | CPU ms each | 1.41 (1.30 to 1.62) | 1.34 (1.11 to 1.45) |
| `--op small --depth 256` | millions/s | 3.10 (4.02 to 2.63) | 3.23 (4.36 to 2.52) |
| `--op fetch-add` | p50 µs | 19.5 (17.0 to 25.6) | 20.5 (15.1 to 26.3) |
| `--op fetch-add --no-busy-poll` | p50 µs | **88** (77 to 109) | 120 (104 to 135) |

Five runs each on `0a1dd9e` without and with it. The host was short of CPU during two of the five:

| case | measure | epoll | io_uring |
|---|---|---|---|
| `pair --rtt-us 2000 --depth 64` | handoffs/s | 2,230 (2,444 to 1,269) | 2,324 (2,526 to 1,601) |
| `scenario trains --seconds 3`, with faults | p50 of 26 trains, ms | 145 (137 to 280) | 134 (134 to 247) |
| | the slowest train, ms | 825 (727 to 1,430) | 775 (729 to 1,272) |
| | CPU s | 30.8 (27.6 to 30.9) | 30.1 (27.7 to 31.9) |

A lone handoff used less CPU with rings in 13 of the 15 pairs of runs, by 5% at the median of the ten,
and the median train was 3 to 4% quicker in the two quietest pairs. Those gains are small, and may be real.
The loss when sleeping showed in 14 pairs of 15; its cause was not tracked down. A handoff's cost is
copying 2 MiB twice, and a few system calls fewer do not change that.

## What else the rings cost

- About 430 more lines, a library, and two ways of waiting to test, since containers often forbid io_uring.
- A poll completes on the thread that submitted it, so an idle thread cannot listen for one that is in a
  long copy.
- A poll holds its socket open. Closing one took a `shutdown`, and a wait for other threads' submissions.
  A killed process's port stayed in use after it had been reaped, which failed four restart tests, until
  the listeners were watched through an epoll set inside the ring.
