# Release 0.4.0 on separate machines

4,096 nodes ran [on 128 virtual machines of 8 cores](../../docs/internals/benchmarks.md#thousands-of-nodes), and were offered 320,000 handoffs of 4 KiB a second, in trains of four. Nearly every train was a first contact, and ports failed throughout. These runs say nothing of bandwidth.
The network was tunnelled, and the machines were poor: their hosts took a fifth of the cores, and over half on the worst. Even bare TCP took 7 ms for such a train at the median, and 1.2 s at p99.

**The fleet did not hold that rate without failures.** In every run some machines fell behind their first contacts and stayed *jammed*, losing over a quarter of their work. Live peers there are reported as failed, and their work can wait for 20 s. Leave the slowest machine room to spare.

The two versions ran in turn on the same machines, and each figure is one run. A handoff is *lost* if it failed, or had no outcome 10 s after the load. No block or counter was wrong in these runs.

| | Commit ac8b042b | Commit d1fd20d7, which has no [admission](../../docs/scale.md#overload) |
|---|---|---|
| **Steady load,** for 15 s | | |
| Handoffs lost, % | 6.3, 11.9, 9.2 | 6.2, 16.9, 12.6 |
| Jammed machines | 4, 10, 8 | 6, 15, 11 |
| Trains that fail between machines that keep up, of 1.2 million | 0, 1, 4 | 807, 206, 68 |
| A train's median time, ms | 27, 27, 39 | 41, 82, 52 |
| **The halves are split** for 3.3 s, about 6 s into 18 | | |
| Handoffs lost, with those that met the split, % | 10.2, 15.2 | 23.5, 31.2, 23.8 |
| Outcomes that are failures, from 2 s after the heal, % | 9, 17 | 35, 46, 36 |
| Jammed machines | 5, 10 | 29, 46, 30 |
| Trains that fail between machines that keep up, with no outage to explain it | 3,018, 1,123 | 10,102, 5,499, 13,464 |
| **A quarter of the nodes are killed,** 6 s into 15, and restart a second later | | |
| Handoffs lost, with those for the dead, % | 13.4, 17.3, 14.1 | 24.6, 29.2, 21.3 |
| Jammed machines | 11, 13, 15 | 26, 32, 18 |
| Trains for live peers that fail between machines that keep up | 271, 950, 904 | 3, 12, 1,948 |
| Work for the dead fails after: the median, s | 1.7, 1.7, 1.8 | 1.4, 1.6, 1.2 |
| The slowest, s | Over 18 in each | 8.5, 8.4, 7.9 |

A machine *keeps up* if it is not jammed, and a datagram's median round trip from it is under 100 ms. In the first split of ac8b042b, some machines began up to 3.4 s late.

So a split jams few further machines, where with d1fd20d7 it spreads the jam. But work for a slow or dead peer waits longer before it fails.
On 32 better machines, 1,024 nodes at the same rate each lost nothing, and a train took 9 to 11 ms. [The journal](../where-the-time-goes-in-a-fleet.md) says where the time goes, and has the three runs that were spoilt.
