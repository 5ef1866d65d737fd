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

Both were chosen from trials on a busy machine, whose times are not recorded. In them control frames in the storm fell to about
a quarter, and traffic during a port's outage ran nearly as fast as without one. 8376c82 has a switch for each.
