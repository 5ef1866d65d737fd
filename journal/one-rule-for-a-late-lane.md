# One rule for a late lane

It is in use. cdfca6e had it first, and 1df3062 took it out for a while, because on separate machines it [failed living peers](rivals-on-an-overloaded-fleet.md). c67c55f is the last commit with the old policy.

**The problem.** "Congested" was one flag for a whole node. While it was up, a lane that had really stopped waited for a lull or a budget, toward every peer. Gets had a second controller, which
never saw congestion. With turns, that policy was 2,120 lines, most of them one class.

## The design

Evidence belongs to the path that showed it, and puts and gets are judged alike.

1. A lane *lags* while it owes something and delivers it at under an eighth of its best sibling's rate.
2. It is waited for as long as a copy of what it owes would take, beyond its round trip and jitter, up to 300 ms. Each hedge doubles that, until there is progress.
3. It is late if a sibling then delivers something that left after the wait was over.

The second step replaces the budget: a lane that is waited for as long as its copy takes adds no more to a link than it would have by going on. There are no turns, lulls or signs of cross traffic.
It is 1,600 lines, of which 294 are extra streams. We had hoped for 1,100, but [most of its rules earn their place](which-rules-earn-their-place.md).

**Turns went** because each of their faults needed another rule, and they tied endpoints together and complicated promise 6. That gives up a fifth of the p99 on full links, and [more in a siege](a-siege-without-turns.md).

## The race

The other side is 4a431a7 with the known cures: a stopped lane's hedge is free, a sound peer has no lull, gets that still arrive pay, and short trains pass a long line.
Medians of three [scoreboard](../docs/internals/benchmarks.md#the-scoreboard) rounds in turn, by its forerunner, on 32 cores of an AMD EPYC, with the worst in brackets.

| Row | Cured | One rule | Target |
|---|---|---|---|
| `port` | 3.23 (3.37) | 1.07 (1.08) | 1.3 |
| `rails` | 1.42 (1.53) | 1.31 (1.61) | 1.3 |
| `neighbour` | 1.05 (1.16) | 0.97 (1.11) | 1.3 |
| `pull` | 1.12 (1.13) | 1.08 (1.10) | 1.15 |
| `slow` | 1.29 (1.96) | 1.06 (1.13) | 1.15 |
| `full`, p99 | 0.79 (0.83) | 1.03 (1.08) | 1.0 |
| `full`, CPU | 2.90 (2.97) | 2.93 (2.96) | 1.8 |
| `free`, p99 and CPU | 0.78 and 1.78 | 0.71 and 1.70 | |
| `cores`, p99 and CPU | 3.77 and 1.83 | 3.98 and 1.95 | 1.6 and 1.4 |

Only `port` and `full`'s p99 differ by more than the rounds do. `slow` hangs on whether its control happens to open extra streams: earlier versions of the one rule scored up to 2.2.

## What each part gained

In the simulator, each changed by itself, on the version of the time. So a row's two figures can be compared, and rows cannot.

| Part | Without | With |
|---|---|---|
| Waiting for as long as the copy takes | `pull` 1.24 | 1.13 |
| A first rate for gets from part of a flight | `pull` 1.18 | 1.10 |
| The sibling's round trip in the wait | 13% of gets sent twice | 4% |
| A reply that a twin has overtaken is no delivery | 16 of 600 pull seeds stand still for a second | None |
| A poor lane's jitter counts for no more than a sibling's timeout | 14 of 1,500 uneven seeds fail | 2 |
| A measured lane takes a third of its window at a time | 36 of 200 uneven seeds fail | 10 of 300 |
| One connection for a slow route | 1,668 lanes replaced under unruly senders | 858 |
| ...and on real sockets, one run, beside other fleets | `full`: 76 s of CPU, p99 7.4 s | 54 s, 6.5 s |
| Doubling the wait after a hedge | 174 lanes replaced in 2,000 congested seeds | 142 |

## What failed

- **A lane's own timeout, as in QUIC,** was the plan. `port` was 1.1 at once, but gets on full links sent 92% of their bytes twice. A probe on an idle lane proves that the path lives, not that a copy would be quick.
  And a slow lane's own round trips taught it a timeout that sheltered it.
- **Copying the oldest pieces first,** no faster than they arrive, took the waste under congestion from 1.3% to 0.7%. But 16 of 400 unruly seeds then stood still for a second, where none had. Removed.
- **A first window of a round trip at full speed** took a queue for a long path: one cold lane asked for 8 MiB. It now goes by what the lanes have delivered, so the very first train on a long path starts smaller.
- **Three connections on every route.** The simulator, whose copies are free, saw no use in lanes that stand by. On real sockets `full` cost 4.8 times plain sockets' CPU without them, and 3.7 if lulls were kept.
- **Probing only when the wait is over** saved little CPU (2.70 against 2.81), and 10 of 600 uneven seeds failed.
- **Sampling a rate only when bytes come,** so that a stall does not ruin it, gained nothing once a slow route had one connection. Removed.
- **A rival for a lane that still had its work** made a loop once waits could outlast it: each new connection to a lane with a broken MTU took the work again, for 30 s. A lane must now lose its work first.

- **No new work for a lane under an eighth of the best rate,** for `slow`. Against presumed rates, it took that row from 1.30 to 1.10 in three runs, but 15 of 3,000 uneven seeds failed: a long lane is presumed fast too.
  Against proven rates no seed failed, and nothing was gained. Removed.
- **Forgetting a lane's least round trip only at a hedge.** On a busy machine a lane that became 20 ms longer was never hedged, so its old round trip stood, and each trial gave it work: 15 of 24 runs under TSan failed their test.
  Forgetting it for any lane under an eighth of the best rate left none, but misled sound lanes in the simulator. It is now forgotten at the trials of a lane that has been called slow, which leaves 1 in 24. The old policy had none.
- **Asking for a report whenever work was a tick overdue** tripled the control frames on full links, from 30,000 to 88,000, and took `full`'s CPU to 4 times plain sockets'. It now asks only if no report has shown the lane keeping pace.

## What is left

[performance.md](older-figures/performance.md#on-a-network-that-pushes-back) has the scoreboard as it stands.

- `slow` misses its target. With fixed threads it is better than the old policy's, so we suspect the search for streams, but have not shown that.
- A mended lane can take 1.2 s to be in full use. In the one such run that we traced, pauses of 6 ms ended two trials, and each was followed by a rest of 400 ms.
- The first pace of a train can be 200 times too high, if progress comes before a whole flight has settled. That opens the whole window. Taking it over all the time that the bytes were under way cures it, but made one protocol test dial its fallback, which we have not traced.
- Beside a running train on a path of 2 ms, a stall is noticed after 8 to 11 ms, where it was 6.
- A cold train on a long path starts smaller: 100 ms against 20 for 16 blocks at a round trip of 20 ms, in a test that has no slow start.

## What the old policy shows under the new checks

cdfca6e also restored the simulator's failover clock, which restarted at every timeout of TCP's, and added a living poor lane with a narrow window. The old policy fails both: 3 congested seeds of 20,000 and 13 unruly of 6,000
stand still for a second, and uneven seeds 146 and 1361 are 30-40% too slow. It scores 2.2 in the simulator's `port` and 2.0 in its `pull`.
