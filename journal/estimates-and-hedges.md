# Estimates and hedges

*Partly overtaken: lulls, the budget for hedges and the mode for congestion gave way to [one rule for a late lane](one-rule-for-a-late-lane.md).*

**The problem.** The rules for silence had been fitted to loopback, where a lane that is quiet for a millisecond has failed and a copy is free.
On 24 links of 300 Mbit/s at a load of 0.85, with no fault, they sent 19% of all bytes twice, replaced 4,000 sound lanes in 7,296 handoffs, and took four
times the CPU of plain sockets. And since every lane took an equal share of each block, a pair with one lane at 1 Gbit/s ran at 0.15 of its rate with that lane dead.

## Where the estimates come from

| Option | |
|---|---|
| `TCP_INFO` | Free, and the plan. Not built: it sees only the first hop of a relay, nothing of an injected stall, and an RDMA lane has none. Nor can it tell a slow lane from a target that is slow to read. |
| Timing each bundle's acknowledgement | A fence makes all lanes' bundles complete together, at the pace of the slowest. |
| **The target reports what has arrived on every connection**, read or not, with its own clock | 24 bytes a connection, and one `ioctl` each, on acknowledgements of bulk work. Any lane brings news of all. |

A lane that keeps up shows only a lower bound, so lanes are presumed fast until they fall behind, and a lane that is believed slow is tried again within 400 ms.
That is why nothing changes on loopback: no lane is ever measured, and the old even shares apply.

With one lane at 1 Mbit/s to 2.5 Gbit/s, losing 1% or 10%, or 20 ms longer, the first complete version ran at 0.98 to 1.25 of the rate with that lane dead.
[performance.md](older-figures/performance.md#on-a-network-that-pushes-back) has the final figures, and [the simulator's entry](congestion-in-the-simulator.md) the many ways in which it first went wrong.

**Gets** have no reports, and at first no estimates. The independent history check saw a batch crawl for 3.4 s on a lane that was called slow, while two sound ones idled.
Putting the time of every bundle of gets into the lane's estimate made sound lanes look 25 times slower than they were, because it includes the wait behind earlier bundles, and the target's own time. So a bundle is timed
from when it became the next to come, and counts only if a sibling would have taken half as long. In the protocol's test rig, gets with one lane 5, 20 or 500 times slower run at 0.90 of two lanes' rate. With a lane
5 times slower and hedges alone, it was 0.30. The check then found a second crawl: small gets that trickle in are progress, so no probe left, and no report came to judge them by.

## When a copy is sent

A copy must be expected to arrive in half the time. When all lanes are late, none is better, and that alone removes most of the waste. What is left is TCP's own timeouts,
which stop one sound connection for 200 ms. A copy does help that train, at everybody else's cost, so it is paid for: one byte in 200, from a budget for the node. A budget for each endpoint would be
no use, since the usual endpoint is cold.

Without any hedges, with a link for each lane, p50 and p99 were 1.17 s and 3.6 s; with them, 1.08 s and 3.2 s, for 1.1% of the bytes.

A budget that applied everywhere would make a quiet pair wait out its second stall. So it applies only where queues have been seen.

Two of the rules came from tests that failed at the very end. Eight cold nodes each ran into debt for one hedge, which made 1.3% of a short run; so there is no debt where the copy would take the same full route. And a fabric that
had gone silent looked congested, since every lane was behind and the fallback's probe a little late. That put the fallback off by three lulls and then by the budget: 310 to 430 ms on an idle machine, and over a second under TSan, where the history
check caught it. Now the fallback's word is no sign of congestion, and a fabric that has wholly stopped needs no budget. It takes 15 to 110 ms.

## What else was tried

| | Result |
|---|---|
| `TCP_NOTSENT_LOWAT` for each lane, from its rate | No gain: the window and the shares already keep sockets short. Removed. |
| A least retransmission timeout of 20 ms | Dropped: no clear gain. |
| Three connections over one link, as before | p50 1.53 s and p99 4.80 s, with 14,500 packets dropped against plain sockets' 5,300. Every loss holds up the fence. |
| **One connection for each pair of addresses, while congested** | 1.41 s and 4.18 s. The others stand by. Loopback is exempt, since there a core is the limit. |
| Reading whenever a packet came | 2.6 times plain sockets' CPU. |
| **`SO_RCVLOWAT`, for as much of the bundle as is sure to come** | 1.45 times. |
| Lending pages as before | A hedge completes the put, the caller reuses the buffer, and the pages still queued break their seal, which costs the connection. Nothing is lent on a congested path now. |

**A wrong guess that cost an hour.** Runs on a machine that was also compiling gave p99s of up to 11.7 s, where the same code gave 4.5 s on a quiet one. Shaped links use few cores, but a late thread looks like a queue.

## Two losses on loopback, looked at again

**`stall`'s backlog** had been seen to take 206 to 217 ms, which was put down to a false detour after `forget_round_trip()`. That did not come back: six runs took 149 to 181 ms (median 169), with 150 to 167 when the
lane was absent. Keeping the round trip gave 162 and 163 ms, and taking all lanes for even 153 and 157. That is within the swing, so nothing was changed.

**`kill` still hedges living lanes**, now and then. The stall ends for each connection when its thread next runs, so the first one back truly reports that the others have been quiet for long. Ignoring the report of a carrier
whose own probe had waited as long was not enough: on a busy machine, the worst of 300 rounds sent 1.15 and 1.22 times the dead lane's work again, against 1.29 and 1.44. Probably the next report comes before the other threads have run. It was dropped.

## What was removed

- Lulls learnt from calm waits, with `kQueuesPerLull`, `kRoundTripsPerLull` and `kShortestLull`. A lull is now the time that a block takes.
- The stretch of a probe's round trip, with `kLongestStretch`.
- The rule for when every socket is full. Reports show a full socket's progress like any other's.
- Credit by the length of the scheduler's line, with its threshold and its floor. A target now always names its room.
- Four booleans for a connection's trial, which are one enum.
- Nine constants that were one of four quantities under other names (`kOwnPause`, `kLongestRoundTrip`, `kInDoubtAfter`, `kOwnDelay`, `kRedialInformed`, `kFallbackLinger`, `kLastChance`, `kRedialBlind`, and `kHeartbeat` as a figure of its own).

`tuning.hpp` and the credit had 38 tuned figures, and have 36. That flatters the change: the new mechanisms brought more than those that they replaced, and the count fell only by merging. Nor does it count the
halves and quarters in the rules themselves, of which there are more than before. The scheduler's shrinking shares are still there, for the rewrite of the threads to remove.
