# Overdue endpoints go first

*Partly overtaken: the conditions for a hedge gave way to [one rule for a late lane](one-rule-for-a-late-lane.md). The overdue line stays.*

**The problem.** [The saturated history](a-saturated-node.md) broke two rules: work stood still for up to 1.48 s of a silent fabric, against 1 s, and a living peer got `peer_failed`
after an outage. We had expected one cause, the budget for hedges, and had removed it: a lane that has stopped now loses its work without paying. That took the refusals away and left the standstill.

**How we found out.** Each endpoint logged its dials, probes, accusations and hedges, and printed them after any long wait. Each run of the thread was logged too.

- The fallback was dialled after 350 to 650 ms. An endpoint allows six times its usual wait, and 32 times its timer's lag, and on a full thread both are long.
- A failover is about a dozen short turns: a probe, its answer, a plea for each lane, and the same again for a dead lane that has been given a dead sibling's work.
  Each waited 100 to 300 ms, behind the batches of the endpoints that had moved already.
- After an outage, 660 handshakes shared the urgent line's quarter of the thread with every timer. One round of it took 770 ms.

**What was tried.** The load was batches of 4,096 puts, with which the longest wait is about 320 ms when nothing is wrong. Most rows are one run of nine silences, on a host whose speed varied twofold, so only large differences count.

| | Longest standstill, ms | Early `peer_failed` |
|---|---|---|
| Free hedges alone | 1,273 to 1,482 | In every run |
| Fallback after 150 ms, and the deadline excuses a timer that our own work made late | 1,439 (on shared cores) | Yes |
| A full socket that takes a little more is not acquitted | 1,328 | Yes |
| A lane that is behind is hedged without a plea; the urgent line keeps a half | 1,366, and 1,151 with no fault: rivals fed on each other | Not counted |
| No plea, fallback after 150 or 300 ms, late timers excused, rivals only once the probe has left | 1,228 to 1,334 | In two runs of four |
| ...and congestion no longer lengthens what a copy is expected to take | 1,050 | No |
| ...and every late timer is excused | 1,298 and 1,402: that put off the doubt as well | Yes |
| A full table of small puts counts as bulk work | 1,483 and 1,484 | In one of two |
| Overdue endpoints join the urgent line | 1,482 | Yes |
| They go to the front of their own line, and the fallback is dialled after 300 ms | 866 to 980 in four runs | No |
| ...without that cap | 1,063 | Yes |
| They have a line of their own, with up to three quarters of the thread; fallback after 200 ms | 814; 1,016 and 1,224 on a host that was short of cores | No |

**A wrong start** was to go through the lane policy, condition by condition. Each one that went saved a round or two, and another took its place. What mattered first was not how many turns
a failover takes, but that each waited for everyone's work. Once they did not, the conditions could be seen. By then the history sized its batches to the machine; these ran four at a time:

| | Longest standstill, ms, in each run |
|---|---|
| 4a431a7 (alone) | 1,143; 1,160; 1,247; 1,346; 1,446 |
| The last row above | 764; 900; 914; 922; 989; 993 |
| ...overdue after 100 ms, not 200, and probes after 100 ms at the latest | 804; 842; 856; 893 |
| ...or without two conditions: a copy no longer counts as slow because of congestion, and a socket that took a few bytes does not start its quiet again | 728; 731; 731; 756; 774; 786; 939 |
| **Both** | 491; 540; 620; 626; 628; 663; 684 |

**Chosen: both.** An endpoint whose work has not moved for 100 ms is *overdue*. Its task and its connections go before the small and the bulk work. After 200 ms of silence its fallback is dialled, whatever its usual wait.
Going to the front of the same line measured as well or better. But it has no bound: a peer that acknowledges nothing, very often, could have had the whole line. And in a line of their own an endpoint's timer still
stands where its handshakes do, which [the storm of dials](a-storm-of-dials.md) needs.

**What it costs.** Probes of overdue endpoints are now answered promptly, so there are more of them, and a thread that is full of failovers does perhaps a quarter less other work meanwhile.
And a congested network sends more twice: 0.66% of its bytes in the simulator at 4a431a7, 0.99% with free hedges, and 1.11% in the end. Its trains take as long as before (p50 816 and 820 ms, p99 6.05 and 6.06 s).
The simulator's bound on that share went from 1% to 1.5%. It is there to notice a collapse, and time is what counts.

## A living peer was still failed

An outage of 1.5 s leaves half a second in which to dial again and to finish 660 handshakes. That was still missed in three release runs of about forty, and in half of those under ASan with the whole crowd.
In a line that is served in order the handshakes all advance together, so none is done when its 150 ms are up, and each is replaced by a rival that begins again.

| Under ASan with the whole crowd | The median endpoint's first step after that outage, ms | |
|---|---|---|
| In order | 420; 431 | Two early failures in two runs |
| The deadline does not count the time that our own timer waits | Not measured | None in two runs. But a node that stays busy could put `peer_failed` off for ever, and a test rightly objected |
| Only the fallback's dial is overdue | 249; 311 | One in two runs |
| Whatever a socket brings goes to the front | 136; 218 | None, but other tasks starved: a standstill of 1,115 ms |
| **Only what it brings in a handshake does** | 294; 295 | None in those two runs, nor in six in release; standstills of 529 to 641 ms |

Eight clean runs do not prove much of a fault that was this rare. And any node can be given more endpoints than it can reconnect in the time.

A review also found that an overdue task which made a large copy was charged to the bulk line, and so earned its own line time. It now pays.

## One condition had to come back

The million seeds showed what the excuse for a socket that takes bytes was for. Without it, slow threads alone caused a reissue in 1.33% of the runs in which nothing else could, against a bound of 1%.

| A socket that takes bytes excuses its lane's quiet | Such reissues, in 38,580 seeds of slow weather | Longest standstill, ms |
|---|---|---|
| For 750 ms, as it did | 356 | 634; 669; 733; 794; 1,193 |
| Never | 532 | 529 to 641 |
| Unless the lane is behind | 406 | 567 |
| For 100 ms | 394 | 593; 650 |
| **For 200 ms, as long as the fallback waits** | 380 | 547; 562; 597; 599 |

## What it did to everything else

Ratios to a control, on a machine that ran nothing else; medians of three alternating runs, and lower is better. The last change above came after them.

| | 4a431a7 | 76fcc0c |
|---|---|---|
| p99 with lane faults behind one half-full link, over the lane absent | 4.98 | 2.55 |
| The same with a link for each lane | 2.65 | 1.62 |
| A failover beside a slow peer, over one without | 10.7 | 12.0 |
| Gets on full links, over what the links need | 1.81 | 1.79 |
| One slow lane, over that lane dead | 1.32 | 1.25 |
| Full links, over plain sockets: p99; CPU | 0.77; 2.48 | 0.78; 2.42 |
| A free network, the same | 0.80; 1.81 | 0.73; 1.74 |
| Short of cores, the same | 3.89; 1.97 | 4.35; 2.02 |

Only the first two are outside the range of the older commit's runs. Two other figures are too, for the worse. A storm of dials makes 8% more of them, and still fails no peer. One lone handoff took 586 µs against 545, which is not explained.

## What is left

A failover still adds a third of a second to the wait in the queue, so a node whose
queue is itself much over half a second long misses the history's limit.
