# What leases, owners and calls cost the data path

**Problem.** Every bundle now carries a deadline, every turn of a target reads `CLOCK_BOOTTIME`, every request has its handle's owner, and every access may pass a grant's gate. None of that should show.

**Method.** 87889c4 and 51012f4, alternately, three times each, on a quiet machine of 32 cores. The later commit has wire version 9, expiry, owners, calls, grants and tickets, so these are their costs together. It lacks the pin, which acts only on dials.
Each cell is the median, and then the range.

| With a cluster key, over plain sockets in the same run; lower is better | 87889c4 | 51012f4 |
|---|---|---|
| `free`, p99 | 1.00 (0.92 to 1.09) | 0.95 (0.76 to 1.08) |
| `free`, CPU | 2.12 (1.99 to 2.17) | 2.03 (1.98 to 2.29) |
| `short`, p99 | 3.00 (2.88 to 3.04) | 3.13 (2.93 to 3.14) |
| `short`, CPU | 2.73 (2.61 to 2.73) | 2.67 (2.62 to 2.69) |

| `stile-bench pair` for two seconds, which has no key | 87889c4 | 51012f4 |
|---|---|---|
| Handoffs a second, eight at once | 3,486 (3,481 to 4,163) | 5,531 (3,963 to 5,653) |
| Small handoffs a second, millions | 4.5 (1.8 to 5.2) | 5.6 (1.9 to 5.8) |
| A lone fetch-add, µs | 22.1 (21.2 to 22.1) | 21.8 (21.6 to 24.6) |

**Verdict.** Every pair of ranges overlaps, so no cost shows, and no gain is claimed. The runs of `pair` are too short to settle.
What does cost is elsewhere: [a reset waits for expiry](writes-that-expire.md), and [tickets slow concurrent Mooncake senders of small slices](tickets.md).

A lane's streams are now hedged together, so `port` was run too, likewise, at 1f370fc: 1.02 (0.96 to 1.18), against 0.97 (0.94 to 1.07).
