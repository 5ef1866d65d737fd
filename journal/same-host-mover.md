# Movers in the node, and the one for a single host

**The problem.** [The protocol](payload-by-reference.md) could carry references, and no node used them. Between two processes of one
host every byte was signed, copied into a socket, copied out and checked.

## No call to ask for it

The design had `Node::expose`, for every mover. `process_vm_readv` needs no registration, so here that call would only have been a way
to forget the fast path. It is left to the first mover that has to pin memory. NIXL, Mooncake, transfers and the inbox therefore did not change.

The feature bit is offered for each connection, and only toward an address of this host. The alternative, to offer it always, would
have kept a secret and a driver on every connection of every idle peer.

## What it gains

`stile-bench pair --op handoff --depth 4`, with a key, with and without `--movers` in turn. CPU time is of both ends for 2 MiB.
Small pages are by `PR_SET_THP_DISABLE`. The four cores were of a busy virtual machine, where TCP took twice its usual time.

| | TCP | Mover | Ratio | Handoffs a second, TCP and mover |
|---|---|---|---|---|
| Puts of 64 KiB, huge pages | 1.92 ms | 0.80 | 0.42 | 1,529 and 2,838 |
| The same, small pages | 1.89 | 1.63 | 0.86 | 1,526 and 1,228 |
| Pages of 32 KiB, huge | 1.78 | 0.84 | 0.47 | 1,642 and 2,562 |
| The same, small | 1.90 | 1.61 | 0.84 | 1,554 and 1,158 |
| Gets of such pages, huge | 1.75 | 0.74 | 0.42 | 1,862 and 4,177 |
| The same, small | 1.44 | 1.06 | 0.74 | 2,264 and 2,894 |

Those are medians of two runs of 0.7 s. Three more, on a machine that was busier still, gave ratios of 0.48 and 0.89 for the puts (worst
runs 0.71 and 1.67 ms), and 0.66 for both kinds of 32 KiB page. So half is met for blocks in huge pages, and is in doubt for scattered ones.

**In small pages one stream of puts is slower than over TCP,** by 15 to 25% in three of four measurements, though it takes less CPU time. A pull
cannot begin before its fence, while a stream is read ahead, and the sender's cores do none of the copying. Fetching into the private
buffer ahead of the fence [has since hidden that](reading-ahead.md). Nothing tells a node cheaply what pages a source is in.

**Stile's own time misses its aim of 0.09 ms at each end.** By `perf`, leaving out `process_vm_readv` and the copy into place, a block
took 0.19 ms at the target and 0.20 at the origin, and in pages of 32 KiB 0.26 and 0.27. That is one run each, and includes the kernel, the
benchmark's own threads and the profiler. The pure protocol takes under 0.01, so the rest is wakeups and system calls, on three lanes for every block.

With movers off, the main job made 1,079, 1,024 and 1,103 handoffs a second, against 1,056, 1,234 and 917 for the commit before, in turn.

The first measurement also chose the threshold. It had none, and gives the mover's CPU time over TCP's:

| Pages | Huge | Small |
|---|---|---|
| 32 KiB | 0.47 | 0.84 |
| 16 KiB | 0.64 | 0.69 |
| 4 KiB | 0.85 | 1.03 |

At 4 KiB it costs more and is slower. 16 KiB would gain, but a node's directory is that long, and a lookup should not start a mover.
So slices under 32 KiB stay in the stream.

In small pages the kernel walks and pins each page, under a lock that the three lanes of one block share. That is most of the difference.

## Revocation from a handler

A handler holds its session's lock. The protocol gives up a loan's pin only under that lock, and the handler's own connection may have the loan.

| Option | |
|---|---|
| The revoker asks each session to recall it, as the simulator's does | It deadlocks |
| Lend nothing on a node that has a handler | Every node has some, and the inbox revokes from its own |
| The driver drops a pull's pins before it takes the lock | That serves a pull that is copied at once, but neither a loan nor a card |
| The revoker closes the mover, and disregards its pins | The late unpinning would touch a region that has gone, and a ticket's copy would stay open in the ledger |
| The connection keeps the real pin, and the protocol a stand-in | Chosen |

So `close()` and `stage()` may come from any thread. The same-host mover then waits only for the copy into place. A read that is
waiting for a slow page of the peer's holds up no revocation. It did hold up all else, [at first](bugs/peers-stuck-page-hangs-a-get.md).

## What went wrong

- **Two new counters cost an idle peer 64 bytes,** since an endpoint is aligned to a cache line, and a pointer in each connection 96 more.
  Gaps in the connections and the session paid for both: 11,893 and 11,929 bytes in two runs, against 11,915 before. A peer on the same host takes 14,239.
- **A joining mover holds a socket** until it is answered. Endpoints to a paused peer would have doubled the node's descriptors. A process now has at most 48.
- **The first history on one host broke three promises,** and the harness was at fault. A dial to one of the host's own addresses does not bind its
  source, so a fault that was meant for one node struck them all. On loopback addresses it does bind.
- **One Python test failed with movers.** It drips a write through a relay, and counts on its first MiB staying unfinished. A few references finish it.
  Tests of lanes now turn movers off in one place for each language, and the suites of promises run both ways.
- **A target with a GPU** would have failed a pull, and lost a connection, after every backoff. An origin cannot tell where a region is. Such a node now declines to join.
