# Probes and redials under load

**Problem.** Both ways of finding and mending a bad lane cost most when there was least to spare.

- An endpoint probed all its lanes after a millisecond without progress. In a storm every batch waits far longer than that, so
  each brought three probes, three answers and often a dial of the fallback: several times the frames of the batch itself.
- When a port died, 511 endpoints redialled it at once, and again with every handoff. On a node's three threads that
  was more work than the traffic.

**Probes.** An endpoint now keeps a running mean of how long it waits for progress, and probes after twice that, if it is longer
than the millisecond (490ef9c). One sample counts for 100 ms at most, so the first probe is never later than 200 ms. A quick peer is
probed as before. The price is that a lane to an overloaded peer is found silent later, by about what the probe's answer would have taken.

**Redials.** The options were a longer back-off for everyone, a shared verdict on the port, and a shared pace. The first makes
a lone reset cost more. The second has to tell a dead port from a few dead peers, and is wrong for all when it is wrong. The third
(4619f2f) needs no verdict: a node makes at most 2,000 redials a second of lanes that have a working sibling. An endpoint with no
working fabric lane is never held back, so no deadline depends on it. The price is that 511 lanes take a quarter of a second or more to return.

Medians of three runs on a quiet 32-core machine, from an earlier commit, with switches:

| `storm`, inward and outward | Early probes | Later probes |
|---|---|---|
| Million fences/s | 2.4 and 2.2 | 6.1 and 4.4 |
| Control frames a fence | 0.028 and 0.025 | 0.005 and 0.006 |
| Bulk p99, ms | 3.3 and 2.4 | 21.7 and 2.6 |

| `kill`, a port toward 511 peers | Before | Later probes, paced redials and two classes |
|---|---|---|
| All are done, ms | 45 | 33 |
| A handoff to each during the outage, and in the control, ms | 36 and 23 | 9.7 and 8.3 |

**A surprise.** The storm's inward p99 meets its bound with early probes and misses it with later ones. The second half of the
storm is not affected, and with the 500 peers on cores of their own the figure is 4.7 ms. Why early probes spare the hub that
contention is not known. Later probes stay, since they at least double the rate and the miss needs peers that share the hub's cores.
