# Landing the new search

[The new search](the-new-search.md) landed at the third attempt. This is what stopped the first two, and what was still open when it did.

## The first attempt

It had the watch, the datagram and one search, and ended the jams that had been reproduced. But it made others, and broke promise 6 in new ways:

- **Questions jammed a link** where each contact had a peer of its own. At 80% load they reached 2,400 a second.
- **An outage of 0.7 s could fail held work,** since silence counted from the last sign, and such work was asked about only after 1.4 s.
- Links that creep failed living peers in 19 of 100 seeds, and some refusals took 30 s.
- It failed 20 of 20,000 seeds and 17 of the protocol's unit tests. The histories, sanitizers and linters were never run.

The first two pull the gap between questions in opposite directions, so no constant could cure both. That led to [the budget, and its one limit](the-new-search.md#the-limit).

## The second

It counted silence from the first unanswered question, and added [a budget for repeats and a first window](a-budget-for-repeats.md). The budget could not land alone: without the watch, a living peer failed in 4 of 42 runs of the burst of gets.

Two independent models tried to break it, and made fifteen finds, of which fourteen were regressions. They saw no wrong byte, early signal or late write. None of 4,672 bad datagrams was answered.

**What went wrong.** Four changes to the protocol were made side by side, and each moved the others' seeds and histories. Tests that had passed failed again within minutes, so no commit was ever known to pass them all. The one whole gate was begun about thirty commits before the end, and was stopped.
The budget for repeats and the first window should have followed the watch, one at a time. And the watch and `dialer/search.cpp` gained a rule for nearly every find, but were pruned only once.

## The third

It began from the second's code, with one author for the protocol and the simulator. Another, who had written none of it, [read the tests that it had changed, and repeated the timed ones](the-search-on-real-processes.md).
The worst regression, in which [a transfer missed a lane](bugs/transfer-misses-a-late-fallback.md) that returned just before its deadline, was fixed then.
A new independent model then found four more, all on light nodes beside a dead lane. Each is a required scene now.

## What was left open

[Known issues](../docs/known-issues.md) has today's list, with tests. These came with the change:

- A path that passes [datagrams and handshakes but no data](bugs/handshakes-alone-put-off-a-crowds-failure.md), or [only datagrams](bugs/datagrams-alone-put-off-a-failure.md) and is long or lossy, is reported after up to 30 s.
- [A first contact takes 250 to 500 ms](bugs/first-contact-without-its-fallback-is-slow.md) if its lane and the fallback are both dead.
- While a node's work crawls on a full link, [a lane that dies behind a queue](bugs/slow-peer-keeps-work-on-anothers-dead-lane.md) can keep its work for 8 s.
- A cold push of 1 MiB takes three to five more round trips, for its first window.
- Without datagrams, as to a node of 0.4.0, a failover takes 250 ms to 1 s.
- Behind a queue, [a first contact on a dead lane](bugs/dead-lane-behind-a-queue.md) takes 2 s if the sound ones pass no datagrams, and can fail.
- An overloaded link [gets less through](the-search-on-real-processes.md#old-known-issues-run-again).

**Targets that were missed:** nodes that have never met a machine [still jam it](bugs/lone-contacts-overflow-a-link.md) from 65% of its packet rate. At 20 Mbit/s a burst of gets still wastes half of the link.
It has not run on separate machines.
