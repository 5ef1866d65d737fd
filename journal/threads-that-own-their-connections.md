# Threads that own their connections

**Problem.** Twelve I/O threads were slower than three. They shared one lock, one queue and one epoll set, so every step of a block could go to a different core, and
a spare thread turned events into wakeups ([the earlier design](07-tasks-and-wakeups.md)). Whether to spin or to lend was decided by the machine's load average, which means nothing in a container.

Figures marked *Xeon* are from a 32-core Intel virtual machine with other work held back, two runs each. The others are from 32-core AMD EPYC ones that ran nothing else, but whose hosts did. Both swing by a third.

## The design

Each thread has its own tasks, epoll set and timers. A task is woken through a lock-free inbox, and carries all its links, so nothing here allocates. What ownership costs is that work must be moved by hand:

- **Where a connection starts.** On its lane's first thread. One block is then copied on three cores as before, and light traffic stays on few.
- **When it moves.** When its thread's load average, over 4 ms, is above one. Saturation would have been the obvious test, but two streams that work in step can keep each other waiting on a thread that is 70% busy.
- **Whether there is a core for it.** Each thread reads from the kernel how long it has waited for one. That replaces the load average.

With three threads this alone changed little: 5,060 handoffs a second against 4,920 (Xeon), and 2,900 to 3,150 against 2,500 to 2,900 for the commit before it.

## What went wrong

| We did | And saw | So |
|---|---|---|
| Kept the C library's adaptive mutex | Eight threads that met at a fence started 15 to 20 µs apart, even when all were spinning. They slept on the session's lock, and woke each other one by one. 3,700 handoffs a second (Xeon) | A waiter spins for 50 µs: 9,600 |
| Let any thread stay awake whose waits had been short | A lone handoff took 2.4 ms of CPU against 1.5. Spinning turns one sleep into many short waits, and so justifies itself | Only for small work. A lone small operation takes 55 µs against 104 |
| Gave small work more threads too | 500 chatty peers filled all 32, at 20 million fences a second, and bulk traffic fell to a third | Small work keeps to the lanes' first threads: 6 million, and bulk keeps its rate |
| Made a bulk turn 1 MiB | Under TSan a node with one thread took over a second to hear that its peer had restarted, in two runs of three. A round of turns was too long | Deficit round robin with turns of 64 KiB. It has not been seen since |
| Ran a connection again after sending it home | That run made buffers, whose trimming sent it home: an idle connection woke every second | It runs again only if it has moved |
| Polled only when tasks were queued | A task that was woken in each of its runs kept its thread from all timers | Poll before every run, at most every 5 µs |
| Kept a `thread_local` with a destructor | A thread that starts late can start without memory, and the C library then aborts | It is on the thread's stack |

## Lending

The load average is gone from here too. On loopback, lending is no worse for trains on the new engine, and mostly better: 5,710 handoffs a second against 4,744 with fences, and 6,782 against 7,074 with release ordering, which is within the swing (medians of five); on the Xeon,
17,500 to 26,300 against 14,100 to 18,200. Between machines it had cost 15% more CPU. So the rule is now the path's: lend to a peer on loopback. A pipe kept for each thread, in place of one for each loan, made no difference.

`MSG_ZEROCOPY` was tried in place of the pipe (d31f1be). Nothing waited for the kernel's receipts, since the seals make that needless. **The kernel said that it had copied every loan**,
on loopback and between virtual machines alike, so none of this says anything about a real card. Handoffs a second at depth 8, as medians of five (worst), and milliseconds of CPU for each:

| | Copy | Pipe | `MSG_ZEROCOPY` |
|---|---|---|---|
| Three threads, fences | 3,334 (2,988); 1.56 | 3,245 (3,105); 1.50 | 1,880 (1,839); 2.24 |
| ...release ordering | 4,003 (3,367); 1.42 | 3,419 (3,336); 1.48 | 2,102 (2,005); 2.24 |
| Default threads, fences | 3,568 (2,955); 1.81 | 3,584 (2,987); 1.83 | 2,025 (1,854); 2.46 |
| ...release ordering | 4,328 (3,560); 1.61 | 4,058 (3,394); 1.55 | 2,717 (2,039); 2.27 |
| Two machines, joined by a tunnel that gave 45 MB/s: seconds of CPU in a run, mean of eight (range) | 1.32 (0.82 to 1.58) | 1.40 (0.87 to 1.72) | 1.38 (0.95 to 1.75) |

It pins the pages and then copies them too, so it was removed. The pipe also hands a card the caller's pages, and needs no receipts. In this sitting the pipe gained nothing over copying for one pair,
unlike in the one above. So the case for lending on loopback still rests on [crowded machines](05-lending-pages.md).

## Left

- The lines of the ready queue still share time by [shares that shrink](shares-that-shrink.md).
- A flood of small operations has two modes, 2.2 and 5.5 million a second, by where the cores are. The commit before had both; this one is in the slow mode more often. No one change that we undid cured it.
- When a port dies toward 511 peers, 6 to 18% more is sent again than it held, against 1% before.
- Threads never end, and a card that appears after the node has started gets no NUMA node.
