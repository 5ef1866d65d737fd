# Sending ahead, and what the target does with what is early

**Problem.** With a flush at every fence, all lanes drain once a block. The baseline managed half the rate
of plain sockets on loopback, and one block a round trip over a delay line.

Figures are medians of six runs on a quiet 32-core VM. *Crowded* is a replay of 21 uneven trains among up to 32
nodes within one second, every byte checked.

## When a fenced operation may leave

All four are on main: `--blocking-flush` in the benchmarks (8dd6943), `Tuning::send_ahead` off and on
(714ac56), and `--release`. Measured at 04746ed.

| | Pair, per s | At 2 ms, per s | Crowded p50 / p99, ms | Its CPU, ms |
|---|---|---|---|---|
| The caller blocks for a flush of all lanes | 1,905 | 313 | 402 / 1,079 | 4.09 |
| The endpoint's queue waits for a selective flush | 2,154 | 331 | 237 / 886 | 3.83 |
| **Send ahead** | 3,835 | 1,988 | 162 / 569 | 3.41 |
| Release ordering, in place of the fence | 3,957 | 1,896 | | |

Release ordering buys nothing that we can measure once fenced work is sent ahead. We had expected 20%,
which is what leaving the fences out gave before lanes had equal shares.

Later, at 8d3c458, `./dev bench trade-offs` ran uneven trains at both distances: five rounds, a trace for each, and half the load at 2 ms,
where the relay needs cores too. These are medians of the ratio to sending ahead; [results.md](older-figures/results.md#trade-offs) has the times.

| | Train p99, loopback | At 2 ms | CPU a handoff, loopback | At 2 ms |
|---|---|---|---|---|
| Blocking flush of all lanes | 2.12 | 4.22 | 1.03 | 0.70 |
| Selective flush | 1.28 | 3.93 | 1.04 | 0.75 |
| Release ordering | 0.93 | 0.96 | 0.96 | 0.95 |

Sending ahead stays the default: both flushes lost every round, and distance takes away nearly all that a selective flush gains over a blocking one.
Their lower CPU at 2 ms is probably that of a machine left mostly idle. On this traffic release ordering does buy something, about 5%, and it stays the caller's choice.

## Where an early put waits

1. *Stage everything.* Simple, and a second copy of most bytes. Not built.
2. *Drop it and have it sent again.* No memory, but the target cannot tell a stalled lane from a sending
   thread that has lost its core, so a busy machine would resend all the time. Not built.
3. *Leave it in the socket.* Free, and deadlocks when what it waits for is reissued behind it.

**Chosen: 3, then 1, then a new connection.** A lane parks for a millisecond, and stages only if no sibling
has bytes to work on. If there is no room to stage, it looks silent and is replaced, and the origin falls
back on the flush. So no "send it again" message exists: the way out is the lane failure that has to work anyway.
On loopback that rule seldom fires. Between real machines lanes drift further apart, and half the payload was staged
until the wait [followed the path](real-round-trips.md#lulls).

## Equal shares

With lanes taking 256 KiB at a time, fences still cost 23% (3,636 against 4,746 a second without them). A
block is eight bundles, lanes took 3+3+2 or 4+2+2, and the target cannot begin a block until the last is
whole. One equal share for each lane (7259de3) gave 4,113 against 4,834, and 0.95 of plain sockets.

| Also tried, on the pair | Before | After | |
|---|---|---|---|
| Reno or cubic in place of BBR (6120bac) | 2,820 | 3,636 and 3,733 | kept |
| A window of 4 MiB, not 8 | 4,113 | 3,571 | it had helped with small bundles |
| `SO_RCVLOWAT`, to wake the reader less often | 3,571 | 3,431 | dropped |
| Growing the receive buffer when a lane is admitted | 4,041 | 4,314 | kept |
| Padding frames to 64 bytes | 3,782 | 3,917 | within the noise; dropped |

## How eagerly to reissue

The origin cannot tell a stalled lane from a busy target by time alone, so it asks. The answer to a probe
says how long each lane has been quiet, counting unread bytes as delivered. That is why it can afford to be eager.

| Probe after / reissue after | 8 blocks through a 50 ms stall, p50 / p99, ms | Crowded, no fault: reissued; control frames a handoff | At 2 ms, per s |
|---|---|---|---|
| 10 ms / 100 ms (the baseline's) | 54.1 / 55.3 | | |
| 5 ms / 5 ms | 12.4 / 16.8 | | |
| **1 ms / 0.7 ms** | 10.8 / 12.9 | 0.00%; 1.9 | 1,988 |
| 0.2 ms / 0.1 ms | 10.6 / 13.0 | 0.00%; 2.1 | 2,078 |

With the lane killed instead, the train takes 4.5 ms. **We guessed wrong** that the remaining 6 ms were
timers: five times more eagerness changes nothing. What is left is to stage the window, into freshly
allocated memory, and copy it again. That has not been separated from the cost of the injected stall
itself here, but [was later](11-what-a-stall-costs.md).

The same five rounds at 8d3c458, at loopback and at 2 ms:

| Probe after / reissue after | 8 blocks through the stall, p50, ms | At 2 ms | Uneven trains, no fault: p99 over the default's | At 2 ms | Reissued at 2 ms |
|---|---|---|---|---|---|
| 5 ms / 5 ms | 10.4 | 19.4 | 0.99 | 1.02 | 0.07% |
| **1 ms / 0.7 ms** | 6.9 | 15.5 | 1 | 1 | 0.23% |
| 0.2 ms / 0.1 ms | 6.8 | 14.6 | 0.98 | 1.01 | 0.48% |
| The lane is killed instead | 4.2 | 11.0 | | | |

Without a fault the setting does not show in train times, and on loopback next to nothing is reissued. Patience costs nearly 4 ms a stall. More eagerness
gains under 1 ms, and doubles the needless reissues at 2 ms. The default stays.
