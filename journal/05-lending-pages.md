# Copying, or lending pages

*Partly overtaken by [threads that own their connections](threads-that-own-their-connections.md).*

**Problem.** One pair spends 2.2 ms of CPU on a checked handoff. With twenty trains under way on the same
32 cores it is 4.7 ms, and the machine tops out near 5,200 handoffs a second. More I/O threads made it
worse, and neither a smaller window nor filling blocks past the caches helped. That points at memory
traffic, and the copy into the socket is the one that can go.

But pages that are spliced into a socket cannot be recalled. After an error the caller may change its
buffer, and a paused target may wake and read it.

## Ways to make it safe

1. *A checksum, checked after the bytes are in the region.* The add is never applied, but changed bytes
   land. That breaks promise 2.
2. *A canary.* Splice a few bytes of our own behind the payload, and spoil them before any error. It is
   nearly free, but only sound if the kernel never copies the canary early while keeping the payload by
   reference. `tcp_collapse` and retransmissions can.
3. *A lease.* The target refuses lent bytes older than a second. Safety would rest on clocks, and `close()`
   would have to wait the lease out.
4. *Copy into a ring of our own and splice that.* Safe, and saves nothing.
5. **A checksum, checked in a small buffer before the region.** No clocks, and no guesses about the kernel.

Three bare sockets, without fences; medians of six runs:

| | Blocks/s | Sender + receiver, µs a block |
|---|---|---|
| Copy | 5,450 | 550 + 380 |
| Splice, unsafe | 7,030 | 170 + 420 |
| Through a buffer, no checksum (2 or 3) | 6,610 | 210 + 440 |
| Through a buffer, checksum (5) | 5,920 | 350 + 500 |
| Own ring (4) | 4,590 | 450 + 620 |

We built 5, as a layer under the protocol (`src/lanes/seal.hpp`, d1f6a2d).

## It was four times slower, at first

1,084 handoffs a second against 3,965 by copying. Three causes, each found by a guess and a switch:

- Lending is so quick that the first lane to wake took all three shares, so the target copied on one thread.
  Making lanes take turns: 1,740.
- The target's buffer was at another place in the cache line than the source. Padding the stream: 2,502. On
  this processor `rep movsb` also runs four to seven times slower when the destination is 8 bytes past the
  source, modulo 4,096; a newer one shows nothing of the kind.
- The target's socket buffer was small, so probably its thread did the sender's transmitting. Growing it: from
  3,245 to 3,478 in a later sitting.

## When to use it

Both sides are on main, as `Config::zero_copy`. *Crowded* is 21 uneven trains within one second. The rows
in the middle are from earlier sittings, in which copying gave 3,959 and 259 / 809.

| | Pair, per s | At 2 ms, per s | Crowded p50 / p99, ms | Its CPU, ms |
|---|---|---|---|---|
| Never | as automatic | | 237 / 779 | 4.10 |
| Always | 3,204 | 2,133 | 164 / 577 | 3.50 |
| Whenever the target is keeping up | 3,943 | 2,200 | 239 / 761 | 4.41 |
| **Automatic: whenever the machine is crowded** | 3,835 | 1,988 | 162 / 569 | 3.41 |

**The wrong guess** was the third row. Lending moves work from the origin to the target, so we balanced the
two. That was neat and gained almost nothing, because what lending saves is the machine's memory bandwidth,
which neither end sees as its own problem. So the node looks at the number of runnable threads instead. The
threshold, a third of the cores and at least ten, comes from this one kind of machine.

Later, at 8d3c458, five rounds of uneven trains at both distances, as medians of the ratio to automatic
([results.md](older-figures/results.md#trade-offs) has the times):

| | Train p99, loopback | At 2 ms | CPU a handoff, loopback | At 2 ms |
|---|---|---|---|---|
| Never | 1.28 | 1.13 | 1.19 | 1.04 |
| Always | 1.02 | 0.97 | 0.98 | 0.97 |

Automatic stays the default. On a crowded machine it cannot be told from always lending, and it spares a lone pair the cost shown above.
The gain is smaller at 2 ms, where copying won one round of the five; our guess is that the relay, which copies every byte twice, dilutes it.

Between separate machines on a tunnelled network, lending always cost 15% more CPU, and the default lent 2%
of the bytes. The gain is shown for loopback only, and no real network card has been tried.
