# Tasks that belong to no thread, and the price of a wakeup

*Partly overtaken by [threads that own their connections](threads-that-own-their-connections.md).*

**Problem.** One peer's lanes must copy on several cores at once, 512 nodes must fit on 32, and a small
operation must not pay for either.

**Options.** A thread for each endpoint cannot spread one peer. A thread that owns some connections can,
but a descheduled thread then holds up every block that has a share on it, and a hot node has to balance
by moving connections. We chose one queue of tasks for all threads, and a lock for each endpoint that is
not held while bytes move. The other two were not built. The price is a lock that all peers share, taken
for tens of nanoseconds a run.

**What we had not reckoned with** is that waking a thread costs about 25 µs of CPU on a virtual machine.

| Medians, quiet 32-core VM | Three threads, as first written | One thread | Three threads, with short runs (0a1dd9e) |
|---|---|---|---|
| Small handoffs/s | 1.6 M | 2.9 M | 3.7 M |
| Fetch-add p50, µs | 28 | 15 | 17 |

Three threads were slower than one, because each step of an operation went to a different core. Now a run
counts as short until it announces a large copy, and what is queued meanwhile waits for it. When busy
polling, one thread spins and the rest wait outside epoll, where no packet wakes them. While there is a
backlog, lanes collect new submissions themselves, and timers share a grid of half a millisecond.

**More threads than lanes** were meant to help a node with several trains. They hardly did:

| I/O threads | Pair, per s | CPU, ms | 32 nodes at capacity: p50 / p99, ms | CPU, ms |
|---|---|---|---|---|
| **3** | 4,098 | 1.22 | 201 / 1,902 | 4.77 |
| 6 | 3,552 | 1.42 | 245 / 1,723 | 5.28 |
| 12 | | | 255 / 1,768 | 5.32 |

A spare thread turns events that a busy one would have picked up in passing into wakeups: nine a block
in place of five. The default stays at one thread for each fabric lane.
