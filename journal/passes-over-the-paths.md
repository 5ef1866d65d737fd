# Reads wait for passes over the paths

**The problem.** Reads of 8,192 pages of 32 KiB had become [8 to 16% slower](timing-credits-and-pinning-together.md#what-is-unexplained) than in 0.3.0, and no one commit showed it.

Figures are from `stile-bench pair --pages 8192 --page-bytes 32768 --pull` on a 32-core virtual machine, with a key: medians and ranges of runs in turn, in ms.

**The wrong guess** was the new failover: a hedge now closes a lane's streams. But nothing was retransmitted, and to switch off four of its rules, one at a time, gave 24.5 to 25.5 against 25.4 (23.5-26.5). 0.3.0 took 23.0 (21.1-24.4).

**The cause.** Counting cycles inside the origin's lock showed it held for 74% of the time, and 90% with movers. A bundle of gets takes five turns of it, of 8,000 to 20,000 cycles each.
Most of that is passes over sixteen paths, about sixty for a bundle, each of which asks of every path whether it carries. The bench had made that question dearer, and a lock that is nearly full turns any such cost into time.

| | By the lanes | With movers |
|---|---|---|
| Before | 25.3 (23.4-27.1) | 42.6 (42.5-47.3) |
| The carriers are a mask, made in one pass and kept for a decision | 22.3 (22.0-23.9) | |
| ...and [lists](page-lists.md) | 19.4 (18.7-20.6) | 32.9 (18.2-39.7) |
| ...and a quick pull counts as plenty | | 18.6 (17.8-24.0) |

The mask changes no decision: the simulator's summary of 5,000 seeds was the same to the digit.

**With movers** reads took twice as long as by the lanes, which nobody had timed. Replies in the stream tell the estimator when a lane is faster than its threads, and pulls did not.
So waits for a thread passed for sixteen slow links of different rates, which got small bundles, each shared out by the dearest rule. A pull that went at 1 GB/s or more now says the same as such replies.

**Not kept.** To draw no consequences from a read that ends inside a reply gave 30.5 against 31.3, on a noisy host.
