# Credits in an all-to-all

**Problem.** The p99 of the scoreboard's `full`, 24 nodes that all send to each other over links at 0.85 of their rate, was [5.5% worse than in d1fd20d7](timing-credits-and-pinning-together.md). Three runs of one seed had not blamed credits.

Four seeds did. These are seconds, one run each, on six Zen 5 cores of a busy machine:

| p99, by seed | 1 | 2 | 3 | 4 | Over d1fd20d7 |
|---|---|---|---|---|---|
| d1fd20d7 | 5.83 | 7.18 | 5.34 | 6.61 | |
| dbb6e115 | 6.31 | 7.44 | 5.60 | 6.57 | 1.04 |
| ...with `STILE_CREDITS=0` | 5.86 | 7.36 | 5.50 | 6.53 | 1.01 |

The likely cause is [the known one](bulk-credits.md#between-busy-nodes). A busy receiver still finds eight contenders, and meters until that has failed. Meanwhile its senders' metered trains lose to their others.
A receiver cannot see its senders' queues, but it can see its own: if it has trains for several peers, they most likely do too.

| p99 over that with no rule, by seed, on 32 Zen 3 cores | 1 | 2 | 3 | 4 | Mean |
|---|---|---|---|---|---|
| No credits at all | 0.92 | 0.96 | 0.97 | 1.05 | 0.98 |
| No put is metered while the node has four trains | 0.93 | 1.02 | 0.99 | 1.01 | 0.99 |
| ...two trains | 0.91 | 0.98 | 0.94 | 0.95 | 0.94 |
| **With two trains, puts of one class do not begin a contest** (another sitting) | 1.01 | 0.94 | 0.93 | 1.04 | 0.98 |

The third row would also switch priorities off on such a node. The fourth keeps them, and lets a contest that has begun go on.

**One run's noise is about 4%, so the gain of the last row is not proven.** It is what no credits at all give, which is all that such a rule should. A sitting beside d1fd20d7 was lost to a noisy host, where whichever ran second was slower.

**What it costs.** A node that eight senders crowd while it has two trains of its own, puts or gets, leaves them to TCP unless their priorities differ. A short transfer then waits in the link's queue, as it did before credits.
