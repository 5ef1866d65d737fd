# A node that also dialled a far peer failed a near one that was back in time

**Status:** fixed.

**Found by** an independent model that tested the protocol. It came with [one dial schedule](../one-dial-schedule.md).

**How it showed.** A node did two lookups a second at a peer 200 ms away. Its adds to a near peer got `peer_failed` in each of four outages of 1.75 s.

**Cause.** The node's one gauge took the far peer's round trip for a queue on the way to every peer. Behind a queue the last dials before the deadline were left out.

**Fix.** The gauge keeps which machines were reached late. Only a machine's own lateness costs it the last dials. Others' lateness slows the schedule only once three in a row have shown it.

**Cost.** Behind a real queue, an endpoint that has reached nothing sends one more SYN on each lane. In the model, where each has a peer of its own, a link now [drains](healed-split-overloads-a-link.md) at 50% and not at 60%, where it did at 70%.
Two ways to win that back changed nothing: to leave out every other dial that could not get through in time, and to believe three machines outright if their delay is over 750 ms.

**What is left.** If a node's latest dials were all to far machines, and to three or more, a near peer's dead lane is left only after three of their round trips. One prompt dial ends that.
A first contact has no earlier round trip to compare with, so distance and a queue look alike.

**Test.** `AGaugeThatWasPrompt.*` in tests/protocol/schedule_test.cpp. Its `KnownIssue` case shows what is left.

**With the watch.** The gauge is gone, and its tests with it. A queue is now known for each machine, and says nothing of another. `AFirstContactOnADeadLane.*` in tests/protocol/search_test.cpp has the failover.
