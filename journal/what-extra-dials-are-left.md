# Which extra dials are left behind a queue

**Problem.** Behind a queue a cold handoff cost 3.4 dials, and the aim is 1.2. The plan was a budget for speculative dials, of a tenth of the successes. One suspect was that only endpoints with one lane feed the node's estimate of how long a hello takes.

**Method.** `stile-bench scenario overload` and `partition`: 64 nodes, cold handoffs of 4 KiB, a link of 1,500 packets a second, and an early form of the admission windows. Every dial was logged with its cause. Most figures are of one run.

| | Dials a handoff |
|---|---|
| Twice the capacity, from the fifth second of it on | 1.01 |
| 110% of it, likewise | 1.05 |
| The whole of those two runs | 1.60 and 1.30 |
| Twice the capacity, after only 2 s of light load; three seeds | 1.87, 2.71, 2.96 |
| The same, with every endpoint feeding the estimate | 1.87, 2.63, 2.83 |
| The same, with each endpoint waiting for its own lane's delay and not the quickest's | 1.87, 2.73, 2.82 |
| A split of 3 s, at 50% and 80% load | 7.1 and 6.0 |

**What it showed.** Once a node has seen the queue, the windows' grace meets the aim. The suspect is worth 3% at most. The rest has three sources:

- *The first three seconds.* Until an answer comes, a queue looks like a dead lane. Each node spends some twenty dials on finding out.
- *Nodes that begin behind the queue.* Eight of 64 never saw a round trip under 110 ms, took that for distance, and went on dialling four lanes, since their estimate is capped at 50 ms. After 8 s of light load there were few such, and the worst seed gave 1.57.
- *The split itself.* Those dials are lost before they reach the link, and promise 6 needs them.

**Decision.** No budget was built. A node there has only about four endpoints searching at once, each for another peer, so a floor that tries every lane would allow all that they send now. And when a port fails, hundreds of cold endpoints need a speculative dial at once.

**What is left.** A node that restarts under load begins behind the queue. It could take any long round trip for a queue, but keep its last calls. That would slow a failover between distant machines from one round trip to three, and has not been tried.
