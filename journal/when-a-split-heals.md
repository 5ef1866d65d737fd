# When a split heals

**Problem.** [On 64 machines](a-fleet-of-4096.md#on-separate-machines), 394 trains failed that had met less than two seconds of a split. A burst of dials was suspected.

## What the records said

- Beacons were late after each heal, by up to 0.7 s, and none was lost. So the tunnels had a deep queue, and something had filled it.
- Half of those trains failed at 2,000 ms exactly, so the target had not spoken to them in time.
- A node had only two or three endpoints waiting. Its budget of dials, which begins at eight, played no part.
- A train took 12.7 control frames, where one lane needs 4. With a round trip of 3 ms nearly every cold endpoint had dialled all four lanes, before any fault.

## Shown twice

**On sockets.** Four namespaces of 48 nodes run `scenario fleet --scale 0.08 --block-bytes 4096`. The link into each passes 5,000 packets a second (`tbf`, with `stab overhead` so that all cost alike), of which the load takes 15%. There is a split of 1.5 s, and later one of 3 s.
The old code never recovered from the first: from a second after the heal, most trains failed until the load ended. So it was a congestion collapse.

**In a model.** `tests/protocol/bottleneck_test.cpp` puts real origins and targets behind one such queue, with every packet of TCP's handshake. It collapses at the same 15%, in a tenth of a second.

**Cause.** A cold train is 14 packets, and each further lane's handshake is 12 more. A late endpoint completed four. After 150 ms it dialled each lane again, *though the first handshakes were advancing*, and in its last 300 ms seven more times.
So the longer the queue, the more each train put into it.

## Options

The table gives the busiest link, in steps of 5% or 10%, whose queue does not run away in the model. Each row includes those above it, unless it says "instead".

| | After 1.5 s | After 3 s |
|---|---|---|
| Before | 15% | 10% |
| No redial of a lane whose handshake keeps its pace | 15% | 15% |
| Instead: the first dial to connect leads, and the others are cancelled; not in the last 600 ms | 25% | 15% |
| Both | 25% | 20% |
| Each step may take three times the last, or a sixteenth of the outage | 35% | 20% |
| A leader is followed in the last 600 ms too | 35% | 25% |
| A step may take up to 1 s, not 300 ms | 40% | 30% |
| A node that has seen slow handshakes redials all its peers less often | 50% | 40% |
| Instead of those two, each lane is still dialled every 400 ms, and no young dial or scout is cancelled | 30% | 15% |
| Instead: steps of up to 300 ms, and each lane is tried in its last 20 ms regardless | 40% | 25% |
| **Chosen: that, but [the other lanes keep time to start again](#a-false-leader)** | 35% | 20% |

The two rows that do better make recovery slower where there is no queue: a leader that stalls would hold the others up for a second, and one distant peer would delay the search for a near one.
The cautious row was written first as the final one, and collapsed on sockets after the longer split.

A leader is followed only if it took 10 ms, by the kernel's own measure, or comes after 150 ms of silence. So a dark or refusing lane fails over exactly as before, and so does any on a prompt network.
**One case is slower:** every lane is late, and the first to answer then stalls. That costs three times its last step, 300 ms at most, and a new handshake.

## The rest

| Change | By itself |
|---|---|
| `TCP_QUICKACK` off, so that a handshake's ACKs ride on its messages | A quarter fewer packets for a cold train. On sockets, 62 false failures became 19 |
| The first TCP connection of a silence earns the whole 250 ms of overtime, and a cancelled dial sends no opening | 19 became 0, in one run on busier cores. In the model the overtime alone did harm, 13 to 21 at 25%: it kept doomed endpoints in the queue |
| A slow welcome earns time for the first answer, within the same 250 ms | In the model at 20%, 6 became 1. Nearly all that still failed had been welcomed. **[Taken out again](#what-a-million-seeds-found)** |

## Result

On sockets, old and new side by side on eight quiet cores. There were 4,224 trains, of which about 185 wait out the longer split.

| | Failed without cause | CPU, s | Packets from one host |
|---|---|---|---|
| Before | 1,852; 1,853; 1,835 | 53; 52; 54 | 86,000 |
| After | 1; 3; 0 | 20; 19; 20 | 21,000 |

With no limit on the links, and 256 nodes that fill four cores, neither fails a peer without cause. The median train was back under 20 ms in the second or third second after the longer split, against the fourth or later, for 36 s of CPU against 41 and 44 (two runs each).

[What is left](bugs/healed-split-overloads-a-link.md) is a known issue.

## On separate machines

**The question.** The rig above imitates the tunnels of the 64 machines by a limit on packets. Does following one handshake also cure what those machines showed: live peers failed after splits of 1.2 s and 3 s, at 4,096 nodes and 40,000 handoffs a second?
One machine cannot carry that many nodes through a split. The same 64 machines of 8 cores will run the code before and after, in turn.

They were other machines than before, taken as they came, with a least round trip of 2 ms. Blocks were of 4 KiB, ports failed throughout, and each run lasted 36 s. In the order of running:

| Code | The splits, as the beacons measured them | Trains failed in the short one | In all | Without cause |
|---|---|---|---|---|
| After (42ce57ad) | 1.34 and 3.06 s | 0 | 5,090 | 0 |
| Before (9b161a36) | 1.32 and 3.14 s | 0 | 5,764 | 156 |
| After | 1.30 and 3.34 s | 0 | 6,460 | 0 |
| Before | 1.34 and 3.14 s | 0 | 5,757 | 173 |
| After, and a machine loses power first | 1.33 and 3.33 s | 0 | 10,521 | 0 |

No block was wrong. The last failure came after 2.04 s, where it had taken up to 2.60.

With only port faults, the same 64 then held 79,500 and 158,600 handoffs a second from cold for 8 s, in one run each, with no failure. The second took half their cores, and a train took 38 ms at the median.

**The next question** is therefore whether 128 such machines now hold the 320,000 [under which they collapsed](a-fleet-of-4096.md#on-separate-machines), from cold and then through the same outages.

They do, until the network splits. Both runs are of 42ce57ad, with 32 nodes on each machine, and neither had a wrong block or a late write.

| | |
|---|---|
| From cold, 10 s, with port faults | 315,900 handoffs a second, on 47% of the cores. A train took 43 ms at the median and 230 ms at p99. One of 798,720 failed, between machines whose beacons had also stopped; one machine had begun 1.8 s late |
| From cold, 60 s. In the first 9 | The same rate. Five trains failed without cause, all within 4.1 s |
| A machine loses power | The others kept their rate. The 0.8% of trains that went to it failed |
| The split of 1.2 s, which lasted 1.9 s and up to 2.5 | **It did not recover.** A quarter of all handoffs failed from then on, and the busiest machines stayed full |
| The split of 3 s, which lasted 3.5 s | Nearly two fifths failed until the load ended. Some failures took up to 26 s to come, and 116,952 handoffs of 19 million had no outcome when the run was ended |

That is [what the model had predicted](bugs/healed-split-overloads-a-link.md) for a load of over 30% of the capacity. The records overflowed, so only half of the million failed trains were judged: 422,504 of those had no cause.
The machines' beacons stopped 270,000 times meanwhile, so the tunnels were overloaded, but by our own dials. We did not try to cure it after this run.

## A false leader

We had seen that a leader which passes nothing could hide a sound lane just before the deadline, and had judged that too rare to pay for. That was wrong: it broke promise 6, and an independent test showed it within a quarter of an hour.
After an outage of 1.56 s, with one lane that only connects and a round trip of 100 ms, 5 first contacts of 8 failed. The simulator had passed 120,000 seeds.

Now the other lanes wait only until three of the leader's round trips before the deadline. They wait only until 600 ms before it if the leader has merely connected, since that may be a relay, and so does a fallback in any case.
None of 36 then failed. `AFalseLeaderNearTheDeadline.*` compares 360 such scenes with an endpoint that follows no leader.
One case remains: in the last 600 ms a fabric lane comes back that passes handshakes and nothing else, and the only sound one is a much longer fabric lane.
That follows from the rule, but 156 scenes of that test's rig, whose false leader stops after the target's opening, did not show it.

It costs some of the gain, as the first table's last row shows. On sockets, two runs had one failure without cause each, for 21 s of CPU. **The runs on separate machines were made before this change.**

## What a million seeds found

In seven, `peer_failed` was overdue. The checker keeps its limits.

| Seeds | Cause | Fix |
|---|---|---|
| 312741, 510634, 709834, 766770, 842450 | A handshake that had stalled twice earned time for its first answer | That rule is gone. `ARaceOfLanes.AndSoIsItsFirstAnswer` became `.ButALateWelcomeEarnsNoOvertime` |
| 724501 | A stop made a short write look like a wait for the caller's page, and all of it was excused | Stops are left out of that wait |
| 269082 | A probe left at the moment of the last answer, so the origin rightly dates reports by its answer. The checker stamps that last answer 2.6 ms later, after a slow thread, and so does not. The error came 2.054 s after the last progress | None in the origin: the checker now stamps an answer with the time that the origin was given. A rule against late answers to older probes was tried, and did not reach it |

The last two causes are older, and other changes had only altered which seeds reach them. Without the first rule the model's figures are as they were.
