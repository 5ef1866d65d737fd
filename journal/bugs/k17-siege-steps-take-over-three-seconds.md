# With 96 trains into one node, blocks and the node's own gets waited 5 to 10 s

**Status:** fixed in part: the node's own gets are served in time, but blocks still take over 3 s, and `./dev history --congested` still fails for steps of over 8 s.

**Found by** the long history check on congested links, and shown again by independent testing of the core.

**How it showed.** 96 endpoints each kept two 2 MiB blocks going to a node whose links had 200 Mbit/s each, with no fault. About 4 blocks in 10 took over 3 s, and the longest 5 to 9 s.
So did that node's own gets of 3 MiB, at up to 10.5 s. No answer was wrong, and bytes kept moving.

**Cause.** Nothing limited how many trains were on a link. So TCP shared it a hundred ways, and unevenly.

**Fix.** The target [shares out its link](../../docs/internals/protocol.md#a-crowded-link), by naming a rest after each piece. One run of each, on six cores; the history's siege was cut to 22 s.

| Seconds | Before | After |
|---|---|---|
| The case above: a block, median and longest | 2.9 and 4.8 | 3.1 and 4.2 |
| ...the node's longest get | 5.3 | 1.3 |
| The history's siege of its slow node (410 Mbit/s): a block, median and longest | 4.0 to 4.9, and 8.0 | 5.9 to 6.7, and 8.4 |
| ...the node's longest batch of gets | 8.9 | 2.98 |
| ...steps that broke the rule of 3 s, and of 8 s | 8 and 7 | 0 and 9 |

**Cost.** The node's gets do not rest, and take their bytes from the trains. And trains that rest seldom doubt the fabric, so they no longer spill onto the fallback. In that siege a quarter fewer blocks arrived.

**What is left.** A perfectly even share takes 2.8 s for a block in the first case, and about 7 s for a batch of 3 MiB in the second. So a schedule that meets the limits exists, with 7% and 15% to spare,
and the rules stay as they are. Rests are not that even, and cannot recall the first windows, which leave before there is a crowd. With 8 connections at a time in place of 16, gets were twice as fast and blocks a fifth slower.

[Keeping the good lanes busy](new-trains-use-slow-lanes-badly.md) was tried on it too, in one run each of seed 2, on six cores that were too few. A block's median went from 3.2 to 2.8 s, and the longest from 14.1 to 13.7.
Steps over 8 s went from 6 to 2, and breaches of the rule of 3 s from 3 to 6. So it still fails. The steps over 8 s that were looked at came from the node with the slow lane. There was no time for an attempt aimed at the siege alone.

**Seed 2 of the long history** (`run.py --congested --seed 2 --seconds 100`) besieges the node with the slow lane, and its steps were looked at once more. That run had four cores, too few for a verdict, so these are times with nothing excused.
Some 108 trains shared 51 MB/s, and completed 40. A block took 4.6 to 5.4 s at the median, by its sender, and 11.8 s at most; 18 of the convoys' 805 took over 8 s. The besieged node's own gets of 3 MiB took up to 10.3 s, and its own blocks outward up to 4.6 s.

- **The rule of 3 s** excuses trains into that node, but not its own gets, whose replies cross the same link. An even share of a perfectly full link takes 6.6 s for those. Only a schedule that puts them first can keep the rule, and [credits](../bulk-credits.md#between-busy-nodes) step aside at a node that has trains of its own.
- **The rule of 8 s** leaves an even share 3.6 s to spare for a block, and 1.4 s for 3 MiB. The link is a fifth short of full, and pacing delays are uneven by a factor of two, which uses that up.

The cure is credits that work between busy nodes, for which senders would have to order their own links. That is not built.

**Test.** `sim.ATargetSharesOutACrowdedLink`, which fails without the fix. What is left is shown by tests/known/siege-steps-take-over-three-seconds, which is expected to fail.
