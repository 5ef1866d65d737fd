# A siege without turns

*Overtaken: a target now [shares out its link](../docs/internals/protocol.md#a-crowded-link), and [the bug's entry](bugs/k17-siege-steps-take-over-three-seconds.md) has what is left.* The short run in the gate has no siege. No answer was wrong in any run.

**The problem.** In the [siege](../tests/history/README.md#on-congested-links), 96 endpoints send to one node for 45 s, over links of 410 or 600 Mbit/s in all. It was written so that holds would outlast 30 s.
Turns let a few trains run and held the others, and the check did not count holds. Now all of them are on the link at once, and each gets about a hundredth of it.

| In the siege, s | With turns | Without |
|---|---|---|
| A block of the siege, median and longest | 0.2 and 44 | 3.1 to 5.0, and 7 to 10 |
| The besieged node's own gets, median and longest | 0.3 and 0.95 | 2.1 to 7.5, and 8 to 10 |
| Longest probe, with 16 cores or more | 0.2 | 0.4 |

An even share takes 2.7 to 3.9 s for a block, and 4.0 to 5.9 s for 3 MiB of gets. So three limits break: 3 s for a train's next step, which the besieged node's gets are held to; 8 s for any step; and 72 MiB by a sibling meanwhile.
On 8 cores the probes break theirs too, at up to 2.3 s. There the besieged node's one thread waited for a core half of the time, and spent 63% of the rest on the kernel's packet handling.

## What we tried

One siege each, of the node with the slow lane.

| | Its gets, median and longest, s | Steps over 8 s |
|---|---|---|
| As it is | 4.9 and 9.3 | 6 |
| A least window of one piece, not four | 4.5 and 13.1 | 26 |
| ...and 20 ms of work in flight, not 100 | 1.5 and 8.9 | 1 |
| One lane for puts that go so slowly | 2.1 and 6.3 | 4 |

None is a cure, since none changes the arithmetic. 96 pieces are four times what the queues hold.

We also tried judging it otherwise: a step's even share of the link does not count toward the 8 s, and gets are besieged by the way that their replies go. One seed of two then passed.
In the other, a flood of atomics and a queue of small gets took 8.1 and 8.4 s, which would have needed a further excuse. The independent check had warned that excuses would hide a real loss, so we added neither.

The test is not as it was with turns, though. When they went, the 3 s rule was changed to excuse every train into a besieged node, where it had excused only one that was held.
Without that excuse the siege's own blocks, with a median of 3.1 to 5.0 s, would break it too.

That run also had a `peer_failed` after 2.4 s, where 2.3 are allowed. Only the origin's own packets were being dropped, and the endpoint had a get open, so a reply may still have been arriving. That was [shown later, and fixed](bugs/k18-one-way-cut-fails-late.md).

## The choice

These were the two that we saw then. The limits have been kept: the bug's entry says what to try next.

- **Accept it.** TCP shares a link so, and nobody waits 44 s any more. The siege's limits then go with the turns that they tested.
- **Let fewer trains onto a link.** A limit for each peer, at the sender, would be far simpler than turns, and should pass. But it would do nothing for 96 nodes with one train each, which is the real case. Only the target can bound that, and that is turns again.
