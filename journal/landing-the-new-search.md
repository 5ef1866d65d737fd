# Landing the new search

**Status:** not landed. [The patch](variants/the-new-search.patch) ends the jams that were reproduced on real processes, but required tests fail or are flaky on it, and it has not had its thirty runs, million seeds or whole gate.
Apply it with `git apply --3way`. It replaces [the first attempt](the-new-search.md), and has its own journal files, known issues and changelog, written as if it had landed. Its last edits to the known issues and the index of bugs are missing, and its last commit was not built.

## What it has

- **The watch.** Silence counts from the first unanswered question, so no verdict is early. A node has one budget of questions, tied to what its paths carry. Behind a full link a verdict is late rather than wrong. That is one limit in place of promise 6's three for overload.
- **A budget for repeats,** which ends [the burst of gets](bugs/burst-of-gets-jams-a-link-for-good.md). It cannot land alone: without the watch, a living peer failed in 4 of 42 runs of that scene.
- **A limit on a first window of puts.** Standstills on links that creep fall from 314 of 1,200 seeds to none, and that test has its former bound again.
- The six jam scenes of tests/known as required ones, and two more: killed peers on a half-loaded link, and a surge of sixteen senders.

Two independent models tried to break it, and made fifteen finds, of which fourteen were regressions. They saw no wrong byte, early signal or late write. None of 4,672 bad datagrams was answered.

## What stands in the way

One whole gate was begun, about thirty commits before the patch's end. It was stopped before its last stage. Of its failures, these were not seen to be settled:

| Test | Last seen |
|---|---|
| `protocol.Distrust.WhenItEndsTheFabricIsAskedFor*` | Fails, since one of the last commits |
| `sim.fleet.PeersThatStopThereFailOnTime`, `AShortCutOfAFullLinkFailsNobody` | Fail in 1 and 2 of 6 seeds |
| `history.EveryPromiseHoldsUnderRealFaults`, `OnASaturatedNode` | Each failed late, and has passed once since a fix that has no unit test |
| `CongestionRateTimed.ConnectedEndpointsAtTwice*` | Its command passed 12 of 12, with a goodput of 1.6 to 2.1 where today's code has 2.6 |
| The simulator | Seed 45259 stood still for 1,039 ms, and passes only because its history has moved. Seed 82 of `assault --credits` is its fix's only test, and seed 290 was once 253 ms late |
| Lint | `peer_identity.hpp`, `question_budget.hpp` and a null reference in `dialer/search.cpp` |

**Never run:** a million seeds, most planted bugs, thirty runs of the new scenes and timed tests, the scoreboard, the datagram's fuzzer, and separate machines.

**Regressions that are open:**

- A transfer can miss a lane that returns in the last half second of its deadline.
- A path that passes datagrams and handshakes but no data, or only datagrams with some loss, is reported after up to 30 s.
- A first contact takes 250 to 500 ms if its lane and the fallback are both dead.
- While a node's work crawls on a full link, a lane that dies behind a queue can keep its work for 8 s.
- A cold push of 1 MiB took three to five more round trips, for its first window. The patch's changelog says one.
- Without datagrams, as to a node of 0.4.0, a failover takes 250 ms to 1 s.

**Targets that are missed:** nodes that have never met a machine still jam it from 65% of its packet rate. At 20 Mbit/s a burst of gets still wastes half of the link.

**Tests that are weaker,** by an independent model's reading and their authors' accounts. No limit of a test on real processes was widened, but for the first below. Each needs a second reader before it lands.

- `AFinalFailureTimed.IsNotReportedBefore*` has a second write, and waits 500 ms where it waited 20. Two tests ping before they count lanes, and the kill scenario opens its window first, and fails if it does not.
- Without datagrams, the simulator's bounds on standstills and verdicts are looser. An answered datagram restarts its two seconds.
- Several waits in the protocol's unit tests are longer. Those that users would see have a `KnownIssue` twin with the old bound.

## What to do next

1. Settle the table above, without new rules. Then run the whole gate, and repeat the timed tests.
2. Take rules out. The watch and `dialer/search.cpp` gained one for nearly every find, and were pruned only once, two thirds of the way through. Delete the ready queue's followers, `has_unread_handshake`, `quiet_for` and the checker's `spoke()`.
3. The first regression, which breaks promise 6.

## What went wrong

Four changes to the protocol were made side by side, and each moved the others' seeds and histories. Tests that had passed failed again within minutes, so no commit was ever known to pass them all. The budget for repeats and the first window should land after the watch, and not with it.
