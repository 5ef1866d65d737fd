# Congestion in the simulator

*Partly overtaken: turns, lulls, the budget for hedges and the mode for congestion gave way to [one rule for a late lane](one-rule-for-a-late-lane.md).*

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

## A planted bug that got away

`crawler-keeps-puts-parked` passed 6,000 uneven seeds, and trains went at 114% of their rate with the lane dead, with or without it. That looked like a rule to delete.
But the harm needs a lane that delivers a packet in every lull, for hundreds of milliseconds, and the model had none: when a link slowed down its queue shrank with it, so it
lost packets and fell quiet. A real port keeps its buffer. With that, the bug made one train take 3,578 ms against 1,989, so the rule stays, and one uneven seed in eight now has such a lane.
Parking through a sibling's lull earns its place too: without it a quarter more is staged under congestion.

Giving the new lane a quarter of all uneven seeds lost `share-ignores-the-window`, which only seed 2,467 of the first 3,000 catches. So it took half of the seeds that had a longer lane, and the others run as before.
Both catches are thin: the crawler fails one of the first 1,500 seeds (105), so a change to the protocol may lose either.

`share-ignores-the-window` was then lost. Over 2,000 uneven seeds a train took 1,793 ms with the rule and 1,792 without, since the window is seldom under a block. But a target with many senders
allows each less than that. With a window of a quarter of a block a train took 2,046 ms with the rule and 2,707 without. So one uneven seed in four has a third run, with the poor lane dead and a window of half a block.
With the poor lane *alive* and that window, 4 of 115 seeds whose lane is 20 ms longer would fail *slow-lane*, by up to 7%. That is not run, and not cured.
Nor is seed 5630, the one of the first 9,000 that fails the third run (2,768 ms). Trials raise both lanes' rates until they are presumed fast, and so alike, and then one takes nearly all of the window for 1.5 s.

## Failovers of just over a second

Three of the first 12,000 unruly seeds failed, and none of 15,000 gridlock seeds. All had two sending machines and timeouts from 200 ms, so I ran only the one seed in twelve that is like that.

| Unruly seed | Cause | Now |
|---|---|---|
| 11175 | Every connection lost all that it sent, so no report came, and after a second the network no longer counted as congested. From then on each connection was replaced after 180 ms, just before TCP would have retransmitted. | Only progress ends the belief. |
| 10977 | Each rival had 40 ms, reckoned from a handshake made before the queues filled, and needed 100. | Under congestion it has 150 ms. |
| 26471 | The least window, one block, was a second's work at the endpoint's pace, and the reissue queued behind it. | It is at most 375 ms of the pace. That also ended the starvation of 4829 and 41384. |
| 13452 | A reissue waited 550 ms for the carrier's socket, while fresh connections stood by. | One of those takes over. |

Among the first 60,000 seeds, those like that had 4 failures, and have none. Among the next 55,000, which I had not looked at, they have one.

**Lanes replaced.** Two thirds of the sound lanes that were replaced belonged to cold endpoints that knew of no congestion. Mostly the fabric lanes had lost their first packets, the fallback had taken the
work and lost its own, and so no report could say that it was behind. A copy that has stopped is now a sign of queues. Over 6,000 congested seeds, 0.87 lanes were replaced in 1,000 handoffs, and now 0.59. In seeds 1,501 to 3,100
it was 1.10, and is 0.70. Waiting for TCP whenever *any* other lane has stopped took off a sixth more, but would make every short outage of a whole fabric last 750 ms.

**Wrong guesses.** The first two cures, with the one for cold endpoints, left as many failures as before, in other seeds: the window was the common cause. Redialling a fallback that holds work while the fabric looks sound did not cure 4829, and was dropped.

**Not cured.** A cold endpoint takes a standing queue for a long path, and opens with two or three blocks. If it then gets a few Mbit/s, a reissue waits behind them, and fresh connections
that have inherited a stall's rate stay idle (unruly 112953, *failover*). And behind a full queue of 5 ms, one connection after another can lose all that it sends, for 750 ms each (unruly 12894 comes within 75 ms of *starvation*).

Unruly 1441 is the first of those again: three fresh connections are believed to pass 9 kB/s or less, so a reissue stays behind a block on the fourth. It is the one failure among the first 15,000 seeds.
Hedging onto idle lanes whatever their rates, after 750 ms, cured it, but reissued 7% more and failed seed 526, and was dropped.

## A crawling lane that kept its work

In uneven 5400 a cold node gave a block to a lane 15 times slower than its sibling, and believed in congestion. It had saved nothing, so the hedge needed a recent probe to show that the idle sibling had no queue.
But probes are sent when the work stands still, and this lane delivered a piece every 26 ms. The hedge was refused for 700 ms. Now a hedge that lacks only that probe sends it. The train takes 1,927 ms and not 2,595,
none of the first 15,000 uneven seeds fails in that way, and congested seeds reissue 0.67% of their bytes, against 0.66%.

Two of the first million seeds fail at 00d1577, both by time alone. In 563825 the last acknowledgement seems to leave by an extra stream that the origin is closing, and the work waits a millisecond for a probe.
In 852019 the target may hold only four bytes ahead of a fence, four connections stop behind early puts, and the work stands still for 1,010 ms of the 1,000 allowed. Neither is cured.
