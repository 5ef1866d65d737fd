# Congestion in the simulator

**The problem.** On shaped links, with no fault, the protocol sent 7-20% of its bytes twice and replaced thousands of
sound lanes. A million seeds had never shown it, because the simulator's connections had a latency and a buffer and
nothing else: no connection could slow another, and only a fault made one quiet. Each look at the real thing took 24
network namespaces and half a minute.

**What to model.**

| Option | |
|---|---|
| A rate for each link, shared equally, with no packets | Cheap, and not built. It never loses anything, so no sound connection is ever quiet for 200 ms, which is the thing that the protocol mistook for a fault. |
| Packets, queues and TCP at full size | 2 MiB to copy and compare for each handoff. |
| **The same, with bytes and rates divided by 16** | Times and numbers of packets are as in life. 16 is as far as it goes: a piece is then 4 KiB, and one of 2 KiB would travel inline. |

Acknowledgements and probes do not shrink with the rest, so a link counts a packet of up to 256 bytes at a sixteenth of
its length. TCP lies *under* the old sockets, and only decides when bytes get across. So every old fault works on top
of it, and the old weathers do not use it at all.

**Does it resemble life?** The protocol of 34baf2c, with no fault. Nothing in the model was fitted: these are its first figures.

| | Namespaces, 24 nodes | Simulator, 3,000 seeds |
|---|---|---|
| Bytes reissued | 7-20% | 17.8% |
| Sound lanes replaced | 906-3,995 a run | 44,339 in 248,911 handoffs |
| Rate with one slow lane, over that with it dead | 0.09-0.22 | as low as 0.17 |

The new checkers failed it at once. Besides the first two rows, 660 of 3,000 seeds with one poor lane were too slow, and
in 14 congested seeds an endpoint stood still for a second. In a sample of 120, the worst lanes were those 5 to 25
times slower than their siblings. One that was 50 times slower or more did next to no harm, and one that lost packets or was
20 ms longer usually helped.

With one lane dead, a train that the other links could carry in 2.00 s took 2.03-2.05 s in the seeds that I read, so
the model's TCP does fill a link.

**Cost.** A run over links has 120,000-390,000 steps, against about 900. So one seed in 200 has links, and those
take nearly half of all steps. `--weather` runs nothing else.

## What it found in the new protocol

The first version with estimates, hedges and turns reissued 2.9% and replaced 9 lanes in 1,000 handoffs, and 41 of 500
seeds with a poor lane were too slow. After the changes below, and others made on real sockets, it is 0.6%, 0.5 and 1 of 2,000.

| Seen as | Cause |
|---|---|
| Four sound lanes carried what one can | Lanes of like rate went as one, so one socket took the whole window, and the window shrank to its pace. |
| A lane at a seventh of its siblings' rate was worse than none | Its share of a *block* was the whole of the *window*. |
| Stalls of 750 ms behind a slow or lossy lane | A sender that fills its own links counted as congested, so its hedges found no budget. And the target kept the siblings' puts parked, with the copy behind them, for as long as the slow lane trickled. |
| A lane of 100 KB/s believed to do 61 MB/s | TCP delivers much at once when it fills a gap. |
| No failover for seconds | A stall left a rate of 1 byte a second, or a round trip of 4 s, and every comparison was made with those. |
| The same, when only answers were lost | The wait that ends the need for a budget was counted from bytes that had not arrived. They all had. |
| `peer_failed` 214 ms late | A hold of 250 microseconds set the two seconds going again. |
| Work waited for a timer | No "go" followed a train that ended while held. A lane began to stand by before it had asked for an acknowledgement. A connection that was closing took the last acknowledgement with it. |

**Wrong guesses.** I took the excess of reissues for an artefact of `kFastestLane`, which is not scaled. Scaling it gave
3.0% for 2.9%. Making a hedge free whenever a probe came back promptly cured the poor lanes, and raised reissues under
congestion from 1.2% to 2.0%: a shared link is often idle for a moment. The other lanes must be idle too, and no probe
have met a queue lately. Acknowledging again whenever a connection closed made each refused rival a sign of life for the
dead connection that it was to replace, which 27 seeds in a million found.

**Holds are imposed, because they are rare.** Turns hold nothing until several trains fill a link. Left at that, holds would
meet faults in one seed in 600. Imposed on the small seeds, they meet them in one in five.

**Two things in the checkers that were not obvious.** A poor lane compared only with a dead one passes if both runs are
bad, so the run with the dead lane must also fill the others. And with no fault, an endpoint can stand still for a second because
TCP times out on one connection, and then on the one that took its work. So the start of a timeout counts as a new fault.

## The last few failures

Four seeds in two million were left, and 18 in 16,000 over links.

| Seen as | Cause |
|---|---|
| Sound lanes part idle for seconds (13 of 4,000 uneven seeds) | A lane whose socket was smaller than its bundle never counted as behind, so it passed for 4 GB/s and took whole blocks. |
| A dead lane kept its work for over a second | Each byte that its socket took, and each "go" that it brought, was put down to our own slowness. That excuse now ends at 750 ms. |
| Work waited behind 65 KiB that had been sent again already | A silent lane recovered by answering a probe that had left before the lost work. |
| Two waits of 750 ms for one dead connection | The target knew that it had ended. Now the rival's welcome says so. The wait also counts from when work stopped, and not from the first probe. |
| Fresh connections idle beside one that crawled | They inherited a rate of 181 bytes a second from the stall. Now they are tried at once. |

**Wrong guesses.** Ending that excuse at once, and not at 750 ms, raised reissues under congestion from 0.72% to 0.87%. Counting a full
socket as late when *judging* a lane, as well as when measuring it, seemed to make slow threads cause a fifth more reissues.

**What each rule is worth.** 28 conditions were switched off in turn, over 3,000 congested and 400 uneven seeds. With all of them, 0.69% of
bytes were reissued under congestion.

| Without | |
|---|---|
| A copy must save a lull | 1.35% |
| A late probe forbids free hedges | 0.96% |
| A free hedge needs a recent probe | 0.77% |
| No debt for a copy that would only queue | 0.77% |
| A copy is free on idle lanes | 0.58%, but 33 of the 400 uneven seeds fail |

Five changed nothing and went: probing after a refused hedge, lowering a lane's rate when its puts are hedged, a full socket's exception from "kept up",
a second threshold for a loaded lane, and a second meaning of "congested". Several others change nothing here and stay, since they decide how soon one stall is
got round, which these figures do not show.

**Not caught.** An origin that obeys an overtaken "hold" or "go" passes 400,000 calm seeds, presumably because a "go" follows on
every lane.

The planted bug `crawler-keeps-puts-parked` was caught at first, but after later changes it passes 6,000 uneven seeds, so `./dev planted` fails on it.

**Little slack.** Over 6,000 congested seeds, whose loads go up to twice the capacity, 0.87 lanes are replaced in 1,000 handoffs. Seeds 1,501 to 3,100 alone give 1.10, which is over the limit.

**Not cured.** Each of two things was seen a few times in some 50,000 unruly and gridlock seeds. Gridlock seed 393 (when this was written) fails *failover*, and has not been read.
Behind a full queue of 5 ms, one connection after another can lose all that it sends, for 1.6 s (*starvation*). And when the other lanes die, the last may hold
a second's worth of later blocks, which the target sets aside while the reissues wait behind them (*failover*).
