# The new search: one watch for each peer, a datagram, and a budget

The old search dialled to learn whether a peer lived. A dial costs eight packets and a silence took some 25, so the backlog of an outage could keep a link full for good. Each remedy had added an exception to promise 6.
Now [one watch](../docs/internals/watch.md) gives the verdict, and asks by a signed datagram. [Real processes](the-search-on-real-processes.md) and [the dials](dials-that-answers-earn.md) have entries of their own.

It costs a node one thread and about six descriptors, and every verdict 100 ms. Firewalls have to pass UDP.

## The limit

Questions are cheap, but not free. At 80% of a link, a contact of eight packets may cost only two more. What counts is the packets that get through in vain, since those that are dropped cost nothing.

A peer that dies just after it has answered looks like one that is away for 1.9 s. To fail the one by 2.25 s and never the other, each peer that has waiting work must be asked eight times a second. A link may have no room for that, and then something gives way:

| What gives way | What came of it |
|---|---|
| Nothing: ask every 100 ms | One node with 1,000 peers got 3% of its link for work |
| The outage: count from the last sign, and ask after 1.4 s | An outage of 0.7 s failed held work. This was the first attempt |
| New work: refuse it with `try_again` | Not tried. It needs callers to change |
| **The time: count from the first unanswered question, and ask as a budget allows** | [A dead process among many is reported late](bugs/dead-process-among-many-is-reported-late.md) |

The last is one limit in place of three excuses. A whole machine that falls silent is still on time, since its watches share the start of that silence.

## Simulated

`stile-fleet --capacity 250`, with a queue of 100 ms and 16 peers unless stated. Each cell is one run. Cuts have 30 s of load, and overload 5 s.
A cell has dials for a contact; goodput as a share of the link; seconds to catch up; living peers that failed.

| Scene | Old search | Dials alone | The first attempt | Now |
|---|---|---|---|---|
| A node for each contact, 50% load, cut of 1.5 s | 28; 0.21; never; 1,877 | 1.1; 0.48; 0.4; 0 | 1.1; 0.52; 0.8; 0 | 1.1; 0.49; 1.0; 0 |
| 65%, cut of 3 s | 35; 0.12; never; 3,369 | 1.7; 0.66; 3.9; 73 | 4.8; 0.45; never; 581 | 7.7; 0.30; never; 821 |
| 80%, cut of 3 s | 37; 0.08; never; 4,737 | 3.4; 0.70; never; 890 | 6.4; 0.25; never; 2,533 | 9.9; 0.13; never; 2,873 |
| The same from 512 nodes | | | | 2.4; 0.74; over 25; 11 |
| One node and one peer | 251; 0.04; never; 4,167 | 25; 0.40; never; 110 | 1.3; 0.88; 12; 0 | 1.1; 0.81; 6; 0 |
| 16 nodes | 3.7; 0.90; 14; 2 | 1.9; 0.87; 12; 404 | 1.7; 0.94; 24; 1 | 1.4; 0.87; 14; 0 |
| One node and 1,000 peers | 3.4; 0.94; 17; 0 | 2.8; 0.81; 18; 747 | 1.6; 0.78; never; 2 | 1.5; 0.83; 8; 0 |
| 16 nodes, five times the link | 2.8; 0.57; 42 failed | 2.7; 0.31; 5,510 failed | 2.2; 0.52; 45 failed | 1.2; 0.96; 0 failed |
| The same with two dead peers: the latest verdict | 27 s | 4.7 s | 2.1 s | 3.3 s |
| A first contact whose whole fabric is dead | 12 ms | 250 ms | 3.4 ms | 3.4 ms |

The last column's driver is stricter. A dead peer's packets cross the link, it dies in mid-run, and only a peer that was away for two seconds may fail. But its nodes have met the machine once before, unless each contact has its own.
"Dials alone" is the first attempt with no datagram answered. The datagram wins on failovers, and on living peers under admission. It loses where every contact has a new node, and [that stays open](bugs/lone-contacts-overflow-a-link.md) from 65%.

## What each rule gains

Each was switched off alone, in one run, about two thirds of the way through the work. Runs near a jam differ much by chance.

| Without | |
|---|---|
| The gap | Every scene at 80% jams, and six of `bottleneck_test.cpp`'s tests fail |
| The full way, with its rest and its withdrawn SYNs | 512 nodes at 80%: goodput 0.02, against 0.85 |
| The doubtful way | A node for each contact jams even at 50% |
| Tokens | 1,000 peers, five times the link and a cut: 118 living peers fail, against none |
| More tries after losses | 16 nodes, likewise: 115 against 12 |
| Doubling the questions | 1,000 peers, likewise: verdicts at 5.2 s against 2.7, and 22 fail. On a doubtful way it jammed 65%, so it is off there |
| The machine's shared silence | 1,000 peers, likewise: 3.1 s against 2.7 |
| Moving a silence's start to that of a cut | 16 nodes, five times the link and 1.5 s: 694 fail, against 114 |
| Testing a presumed silence late | `AnOverloadedLink.*` fail |
| Asking a stranger half as often | A node for each contact at 65%: goodput 0.13, against 0.37 |
| The queue that admission expects | 1,000 peers at 80%: 0.79, against 0.95 |
| Admission's limit for [any queue that overflows](bugs/short-queue-sets-no-limit.md) | 16 nodes at five times the link: 0.63, against 0.94 |
| A rest that grows with the endpoints | 16 nodes and one peer behind 20 ms: 15 dials, against 1.6 |

## Connected endpoints

`stile-bench scenario overload --warm --ranks 12 --link-packets 900 --capacity 280`, six runs at once on six cores. The old search got 2.6 of the capacity through.

| After | Goodput | Runs with a failure |
|---|---|---|
| Seven tries, and more for losses | 0.7 to 1.3 | 3 of 12 |
| A lone peer's silence is not taken for its machine's, and a queue of 300 ms for full | 0.9 to 1.5 | 2 of 12 |
| The kernel's round trip of a late connection shows the queue | 1.6 to 2.1 | None of 6 |

Admission had learnt of the queue from the old search's dials. With so few it took four seconds, and TCP's backlog by then kept the link full. No questions at all gave only 1.3 to 1.6, and no probes or dials nothing.

## Tried and dropped

| | |
|---|---|
| The review's timetable: a gap of eight round trips, and a question every 125 ms | Questions alone jammed 50% load, and 80% had 40 for each contact |
| Letting any answer by TCP earn a dial, or widening to the fabric behind a queue | Delay earned dials again |
| Asking all lanes at once through a full queue | It loses a burst as one, so 13 questions were worth 6, and 4% of the contacts failed |
| A question every 30 ms in the last 400 | Three or four got through for each that was needed. Behind 400 ms their answers came after the verdict |
| Stopping the two seconds while a watch has no token | [Dead peers jammed a link](bugs/killed-peers-jam-a-link.md), and put off their own verdicts by 10 s |
| Resting behind any queue | A standing queue that others keep made failovers take 2.1 s |
| Resting only after a node's own loss | 512 nodes took too long to learn: 0.55 at 80% |
| Resting on a doubtful way | Work stood still on lanes that were merely long, in 214 of 4,000 seeds |
| Redialling a lost SYN every 250 ms, or leaving it to TCP | Everybody got in, so six packets in ten were lost, and handshakes stalled half done |
| Doubling the rest, and asking meanwhile | 0.66 at 80%. The questions cost what the rest had saved |
| A base for each lane, from its own first trip | A lane that was first met in a jam looked far away ever after |
| The steps of a handshake as signs | No gain that showed. A path that passed only handshakes failed 2 s late |
| Asking sooner for a watch with many members | Three to eight times the questions, and no fewer failures |
| Asking first on the lane that was last dialled | No gain that showed. The search does it where it matters |

**Wrong guesses.** I took questions for the whole cause of the jam. But with them in hand it stayed, until those who had yet to connect stepped aside. And the largest gain under overload came from admission, which had ignored any queue under 100 ms.
The test of a bottleneck ran its clock backwards whenever a watch woke at once, which had made it a hundred times slower, and its first results wrong.

## The review's four bugs

| | |
|---|---|
| A dead process's verdict fails its successor's work | The code is gone. Each member has its own start, and heeds only the process that it wants |
| `snapshot()` can hang | [Reproduced](bugs/slow-source-page-blocks-other-calls.md) |
| `redirect()` keeps the old machine | [Fixed](bugs/redirect-keeps-the-old-machine.md) |
| A healthy machine erases a slow one's record | The code is gone. The budget has 128 records, and replaces the least lately used of eight. A machine that is being asked keeps its own |

Nobody starves in admission's line: peers take turns, and a peer's endpoints go in order (`ANode.GivesEverybodyATurn*`). One peer in 256 shares a queue with any other, and waits behind that one's earlier work.
