# The new search on real processes

[The new search](the-new-search.md) had been tuned on simulators. This is what the suites, the histories and the scenes on real sockets then showed. Each figure is of one run, on six or seven shared cores.

## The lookout

| What was wrong | Found by | Now |
|---|---|---|
| Each turn copied the keys into new memory, so a node that had none neither answered nor gave verdicts | Reading | Nothing that it needs takes memory. If it cannot pair lanes, the kernel picks the way |
| `ppoll` fails at once if the limit on descriptors is below the number polled, so the thread spun | `FewDescriptors.RunningOut*` | It then looks every 5 ms |
| Every node that asks has a UDP port from the pool that lanes choose from. Among thousands on one host, many lanes would have gone without | Reading | A chosen port is free for both, and a taken one is tried again every second |
| With no descriptor left it could not ask | Reading | It asks by the lane's own socket |
| The socket to ask by was opened at the first question, so a node's descriptors grew by chance | `Lifetime.*LeaveNoDescriptorBehind`, under TSan | IPv4's is opened at the start |
| It closed its bell while endpoints could still ring it | Reading | It stops after the I/O threads |

## Answers that are no reason to wait

A process answers datagrams even if it will never take the endpoint: for its user, its address or its release. Such work waited 30 s.
One flag for the endpoint cured that, but a lane that refuses would then have taken the other lanes' signs away too. So the endpoint tells the watch which lanes have turned it away. A denial of its key, or an outdated release, counts for all.

The main history loses a target's answers by TCP, and passes its SYN-ACKs. Nothing failed there any more, since dials connected and datagrams were answered. Two ways to count such dials as vain were tried:

| A dial is vain if an answer overtakes | Seeds of 20,000 with an early verdict |
|---|---|
| Any step, until work is answered | 22. A target may keep a hello waiting, with reason |
| Any step before the hello, until the target speaks | None |

So a path that passes datagrams and whole handshakes, and nothing else, takes 30 s, as one that passes only probes does. A listener that is short of room leaves dials waiting too, so its node then reports a lag, and none is vain.

## Deadlines

Transfers and outboxes counted all the time that a reset took, unless it was held. They now count what the watch calls silence. To add up each short silence would fail a living peer behind a deep queue, where a question is always out. So only the longest of a reset counts, and the rest if that reset fails.
They still sample it by ticks of their own, which is what leaves a pause out. Drains and NIXL only read their endpoints' and transfers' failures, and were not changed.

## An idle endpoint

The watch's member made an endpoint 2,752 bytes, from 2,560, and an idle peer 11,940, where 11,900 are allowed. TSan's heap would have rounded it to 3,072. The member now exists only while there is work, and five other fields shrank.
It costs one allocation for the first work after a second of rest.

## A saturated thread

The history of a saturated node passed, and then failed on later code, for two reasons.

- A connect of under 10 ms was timed by the node's own thread. That thread's delay passed for a queue, and lanes that flapped made it a full one, so work took 1.2 to 1.5 s to reach the fallback. From 1 ms on the kernel now times it.
- The kernel gave 1,027 ms for a dial that an outage had held up. At the next outage the watch waited three such round trips for a handshake, and the verdict came at 2.75 s. It counts 300 ms at most, and the verdict came at 2.10 s.

## A standing queue, and a full one

Two required tests pull apart. `history.FirstContacts*` has a queue of 130 ms that loses nothing, and wants failovers in 1.75 s and verdicts in 2.25 s. `CongestionRateTimed.ConnectedEndpoints*` has 400 ms, loses half of all packets, and wants no failure.

| After | First contacts that broke a rule, of about 1,700 | Handoffs that failed, of 5,893; goodput, as a share of the capacity |
|---|---|---|
| The old search | None | None; 2.62 |
| One budget of questions | 99 | 339; 0.94 |
| Restraint only after a loss | 43 | 556; 0.74 |
| Any new queue is taken to lose packets | 30 | 196; 1.01 |
| Questions double each round trip, and that is assumed only by a node that makes few trips | 12 | 44; 1.00 |
| An outage is one loss; a sibling's sign does not keep an endpoint from asking; no last dials or widening through a full queue | 2 | None; 1.09 |
| One clear lane makes the way clear, and other work meanwhile | None | Up to 10; 0.81 to 0.89 |
| Time in the line uses up no grace, and no lane is added on a full way | None | Up to 10, in 2 of 13 runs; 1.05 to 1.27 |

- **Ten of twelve questions left too late to be answered.** They went in the last 400 ms, and the verdict came 100 ms after the last.
- **Questions alone took up to 780 of the link's 900 packets a second,** and 150 to 290 dials a second had several packets each.
- **"Full" was the wrong guess most often.** It gives a wait of a second, a patience of 1.4 s and a later start of the two seconds. One odd sample, or an outage, was enough for it.
- To ask the other lanes together after one lost question did not help while "full" was being guessed wrongly, and the doubling made it needless.
- To let every endpoint ask in spite of signs cost the simulated link at twice its capacity 83% goodput, where 85% is required. It is now allowed only where the peer has carried work.

**Connected endpoints at twice a link's rate get far less through than before:** about 1.1 of the capacity, against 2.6. Under the old search goodput rose after five seconds, probably as admission gathered their work into fewer packets. Now a third of the nodes set no limit within eight seconds, since they see too few of their dials lost. To stop earned dials, blind ones or routine questions changed nothing.
[Later changes](the-new-search.md#connected-endpoints) brought that scene to 1.6 to 2.1.

## A second reading of the changed tests

An independent model that had written none of the change read its tests against the old ones. No checker of order, exactly-once, completion or late writes was touched.

| On real sockets | Verdict |
|---|---|
| `AFinalFailureTimed.IsNotReportedBefore*` has a second write, and wants 500 ms for 20 | Stricter. The verdict comes 100 ms later, and so after the first write's lease. `NorDoesQuiescingEnd*` still has the lone write |
| `Memory.AnIdlePeer*` and `VacatedSocketTimed.APeerThatHasGotItBack*` ping | As strict. A reset dials one lane, and without the ping the first would measure fewer |
| The `kill` scenario opens its window first | As strict. It strands as many operations |
| `AScriptedOutbox.CountsTheTime*` | As strict. A second test has the held reset |
| `APeerThatRestartsTimed.IsNotCalledFailed*` has a new suite | The same limits. It has four cores for two, and is spared one check of UBSan's, like others that have no descriptors |
| The scenes that became required | The same loads, and tighter limits. That of the cut-off machine lacked the bound on dials, and has it now. Three can end as not judged, but none did in 30 runs |
| `killed-peers-leave-the-link-to-the-living`, which is new | Weaker than promise 6. It judges the median verdict, since the latest of a run has taken 2.26 s. That is [a known issue](bugs/dead-process-among-many-is-reported-late.md) |
| `handshakes-alone-put-off-a-crowds-failure`, a known issue | It gave no verdict, since no endpoint failed within its five seconds. Mended |

| On a simulated clock | Verdict |
|---|---|
| The verdict is at 2.1 s, in about 25 tests. The simulator allows 2.25 s with no handshake | Within the promise |
| A lone connection's failover has 5 and 6 ms, for 2 and 3. Without datagrams, the fallback and the last dials come later | Weaker, and real costs. search_costs_test.cpp has the old bounds as known issues |
| `AmongManyDeadPeers.EachLane*AtTheLastMoment` had lost its last moment | Restored |
| A lost lane's redial at once is tested only after a report. A learnt lane that returns has 500 ms, where it had none | Weaker, with no known issue's twin. Not restored |
| `Stuck`, `NewConnection` and `SendAhead` wait longer for a replacement | That only sets their scenes |
| One descriptor tries each of sixteen lanes once, not thrice | Weaker, without datagrams. It is among the known issues |
| A starved node waits 2.5 s, for 3.1 | Weaker, by the authors' account. `starved-receiver-keeps-its-senders` has only the receiver's side. Not restored |
| An answered datagram restarts the simulator's two seconds | Weaker, and it hides two regressions: [handshakes alone](bugs/handshakes-alone-put-off-a-crowds-failure.md), and [datagrams alone](bugs/datagrams-alone-put-off-a-failure.md). Each has a known scene |
| Without datagrams, work may stand still 1.5 s longer in the simulator, and a lane must stay sound to the end | Weaker. Two regressions lay there, [of resets](bugs/sibling-resets-miss-a-sound-lane.md) and [of first contacts](bugs/old-rank-beside-a-new-one-fails.md). Each has a required scene now |

## Old known issues, run again

On eight shared cores, beside other scenes.

| | Old search | New |
|---|---|---|
| [A process for each sender](requiring-the-old-scenes.md#that-a-scene-holds-does-not-mean-that-its-bug-has-gone), one run each: failures of 300 first contacts | 1 | None |
| Of 250 senders into 256 descriptors | 66 | None |
| Of 180 senders, in three outages | 59 | 12 |
| `scenario overload --link-packets 1500 --capacity 280 --load 5`: failures of 14,248; goodput | 0 to 3; 1.04, as recorded earlier | None in four runs; 0.85 to 0.92, at 2.15 dials each in one |
| The same, `--warm --capacity 480 --load 2` | None in three runs; 0.74 to 0.78 | 3 to 6 in three runs; 0.25 to 0.48. With the later fixes, none in four; 0.43 to 0.71 |
| `unknown-neighbour-outlasts-an-outage` | Shows | Holds, and is required. [A harder case](bugs/unused-fallback-waits-for-arp.md) is left |
| `few-descriptors-outlast-an-outage` | 3 of 8, as recorded earlier | None of 7, which is too few to require it |
| `broken-mtu-stops-gets`; `uneven-crowd-fails-more-at-30s`; `wrong-key-fails-late` | | 5 of 7; 3 of 6; 6 of 6 |

[The fleet](a-cold-train-at-full-size.md) was run later.

## Repeats

All are of the release build, about twenty at once on six or eight busy cores. The last column is of the code that has the later fixes.

| Failures, of so many runs | Before those fixes | After |
|---|---|---|
| Each of seven scenes of jams | None of 30 | None of 16 or 17 |
| `starved-receiver-keeps-its-senders`, and the new and changed tests of nodes | None of 30 | Not repeated |
| Each of the six scenes that came with the fixes | | None of 30 |
| `CongestionRateTimed.ConnectedEndpoints*` | None of 30 | **1 of 30,** as all the others started: 7 handoffs failed |
| `CongestionRateTimed.FirstContacts*` | None of 30 | None of 30 |
| `history.EveryPromiseHoldsUnderRealFaults` | None of 4 | Not repeated |
| `history.EveryPromiseHoldsOnASaturatedNode` | **1 of 3,** seconds after a build had taken every core. Its thread's rate had fallen to a third before the fault | Not repeated |
| `history.FirstContactsKeep*` | Not repeated | **4 of 40.** None of 28 before `kLoneGap` went from 6 to 7 s, which may be chance |

In those four, one contact stood still for 1.8 to 2.0 s in `peers_stop_beside_a_full_lane`, where 1.75 s is allowed. At least two began within 5 ms of the cut of two lanes, as a queue began on the others. That was not traced.
The datagram's fuzzer ran 5.8 million inputs with no failure.
