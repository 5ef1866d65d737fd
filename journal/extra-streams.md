# Extra streams

**Problem.** A lane was one connection, and so one core at each end. Twelve plain streams carry two to three times what a pair did, or about one and a half times if they keep in step as a fence demands.
Figures are handoffs of 2 MiB a second, on the machines of [the entry on threads](threads-that-own-their-connections.md).

## Streams as lanes that nobody waits for

Striping beneath the protocol would have left one thread to put the bytes in order. Instead an extra stream is one more entry in the table of lanes, so estimates, shares and hedges needed no change.
It is never redialled or waited for, so neither did the deadlines. The first version closed them all after 150 ms without progress; slow threads alone then caused reissues in 1.2% of the simulator's seeds, so it is 750 ms.

## Getting through a fence

Before building any of that we gave a pair eight to twelve real lanes (Xeon; three lanes gave 5,000, and twelve plain streams in step 13,000 to 15,000).

| | With fences |
|---|---|
| Twelve lanes, as the code was | 4,200 |
| Each lane takes one share of a block | 2,800 |
| ...and choosing the takers is linear in the lanes, not cubic | 3,600 |
| ...and threads stay awake between blocks | 3,400 to 4,300 |
| ...and a lock's waiters spin (eight lanes) | 9,600 |
| Nine streams, on a worse day | 7,800 |
| ...which take their share from the socket while they wait at the fence | 9,200 |
| ...and take their locks two or three times a share, not five to seven | 10,200 |

**The wrong guess** was that the fence cost wakeups. It did, 15 µs each, but removing them gained nothing until the locks were dealt with. Only a trace of every read and write showed that.
The doorbell is now rung after the session's lock is released, and wide trains get fewer reports. Reading ahead gained nothing with three streams, so it is only for more. Without staying awake, a fenced train gains a fifth at most; a released one does not need it.

## How many

Doubling, judged over 16 MiB, always ran to sixteen: such rounds differ by a third, and the first is cold. With fences, nine streams were faster than twelve, for two thirds of the CPU. So a step adds one to each lane, and rounds grow with the square of the width.

`scenario trains` is limited by its own filling and checking, at about 2,000 blocks a second, and sends in bursts. Streams gain it nothing, and we did not manage to keep them out of it:

| | CPU a handoff, ms |
|---|---|
| No extra streams | 3.0 to 3.2 |
| Streams carry whenever work is outstanding | 3.8 to 4.1 |
| ...only while blocks queue up | 4.2 to 4.5, on a machine where 2fcfc60 took 3.3 |
| ...only once a backlog has lasted for 16 MiB | 3.7 to 3.9 |
| ...and a trial fails if the train catches up with its caller | 3.5 to 4.6, median 3.7 |

[performance.md](older-figures/performance.md#using-the-cores) has the result.

Streams also opened beside a slow lane, where the links were the limit but not every lane had fallen behind. Each was presumed fast and then hedged: 1.1 to 2.8% was sent twice, against 0.6 to 1.3% without them.
None opens now while one lane has under a third of another's rate. The figures above are from before that rule.

## Left

- A trial is judged by speed alone. An eighth more is kept even if it doubles the CPU time.
- Bursts that last for just over one round, less than a second apart, keep their streams and are never judged.
- In a rig whose target is short of cores, a train can collapse onto one lane after a stall, and failover takes a millisecond longer with streams than without.
- Gets gain little from streams, so against puts they have fallen behind again.
