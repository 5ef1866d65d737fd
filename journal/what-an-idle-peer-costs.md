# What an idle peer costs

**Problem.** An idle peer may take 16 KiB, and had grown from 14 to 21.4. And the receiver in `hot` had grown from 13 MiB to 89.

We preloaded a `malloc` that keeps a backtrace for every live block, and listed the blocks by call site, at the peak and at rest.
The machine was busy throughout, so this entry has sizes and no times.

## At rest

`scenario idle --nodes 96`. Bytes for a peer, which is three connections each way, with the allocator's overhead:

| | Before | After |
|---|---|---|
| Buffers of the two inbound lanes that never carried work | 3,865 | 0 |
| Sealers | 1,920 | 197 |
| Unsealers | 1,776 | 339 |
| The six connections' tasks, with their links | 3,554 | 2,594 |
| The six channels | 2,546 | 2,547 |
| The endpoint, with its lane table, address, health and error strings | 2,349 | 2,349 |
| The session, with its health | 880 | 881 |
| The scheduler's tables, and the rest | 976 | 931 |
| **In all** | **17,866** | **9,838** |

The largest item was a bug, and was on nobody's list. A connection set its timer for trimming when it had moved bytes of work. A lane
that had only been greeted never did, but it had made buffers to look for work with. Now any turn sets the timer.

The guess about lending was right for 3 KiB: room for 32 seals at each end of each connection. That is now a buffer like the others, and
goes when they do. A link also drops its handshake once it is over. **Wrong guesses:** lane health, the error strings and the copy of the
address are under 500 bytes together, and were left alone.

**Free but resident** are another 1.6 MB a node, with 96 nodes as with 160, if each meets 29 new peers a second as in the full scenario. A peer
has some 20 KiB of buffers for the second after its handoff, and each thread's arena keeps its own high-water mark. So that part goes by the rate
of connecting and not by the number of peers. Among 511 it would be 3 KiB each, which makes 13 in all. A node that falls behind has more at once:
in an overloaded run the worst had 3.7 MB, which would make 17. We did not trim sooner, which would make every train allocate, nor call `malloc_trim`, which is the application's to call.

Two runs of 512 nodes, at a half and a fifth of the rate, did not finish on the busy machine. With 87% and 93% of the lanes up they showed 10.9 and 11.4 KiB,
and 14.3 and 12.4 on the worst node.

## Under incast

The guess was right: 77 MiB were the buffers of 129 KiB in which 600 connections check [lent pages](05-lending-pages.md). The staging area's huge pages, the other suspect, can be
no more than the few MiB that the heap leaves unexplained.

1. *A buffer for each thread.* A chunk can be half received when a turn ends, so it would have to be copied out again.
2. *A fixed pool, and wait for a turn.* A few peers that stop in mid-chunk would starve all others.
3. *Leave a chunk in the socket until it is whole.* A true bound, for more system calls on every read, and the bytes only move into the kernel.
4. **A pool that refuses nobody, but changes how its buffers are used once 32 are out.**

Below that number nothing has changed, and a pair takes no lock for a read. Above it, a read that leaves at most 1 KiB gives its buffer back.
That alone would have missed up to one turn in seven, which ended with over 64 KiB in hand: the target had looked a little past a frame's table,
two chunks were fetched for that, and the lane then waited at a fence. So while buffers are scarce, a read stops before a chunk that its caller has
no room for, unless it has nothing else to give.

The receiver's peak is now 17 MiB in each of four runs. It is not a hard bound: a connection that has half a chunk holds a buffer, as all did before.
On a network slower than its receiver, most busy connections may be in that state.

## TCP's buffers: no change

Without `widen_receive_buffer`, the kernel held 1.3 to 1.5 GiB in three runs, against 1.4 to 1.6 with it: the senders' windows set that figure. And the
largest share was 2.4 to 2.9 times the least, against 1.5 to 1.9. Only credit from the receiver would lower it.
