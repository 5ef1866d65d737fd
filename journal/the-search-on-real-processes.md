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
