# Dials that answers earn

[The new search](the-new-search.md) dials only what an answer has earned, or what a slow timetable allows. Its first form failed 17 unit tests and 20 of 20,000 seeds.
This is how its dialler was brought to pass them, and what each rule costs in a jam.

**The difficulty.** A dark lane, a lost packet and a slow thread all look like a step that has no answer. Each way to tell them apart costs a packet, and a link that is 80% full has room for two in each contact.
So nearly every change that made a failover quicker brought a jam back. The rule that came of it: what is only useful is done on a clear way, and never where the queue is known to lose packets.

**Method.** `stile-fleet --capacity 250 --cut 3`, with its queue of 100 ms. The rows at 80% either recover or do not, so one run says little. The watch was changing meanwhile, so only figures in one row compare.

## What was tried

Each cell has dials for a contact, and living peers that failed.

| Change | Scene | Without | With | Kept |
|---|---|---|---|---|
| Let the search ask as soon as its own silence is old enough, whatever signs have come | One node and one peer, 80% | 1.1; 0 | 3.7; 73 | No |
| | A node for each contact, 65% | 1.9; 9 | 6.8; 456 | |
| Ask the other lanes together once a step's own lane has lost its question | The same | 1.8; 10 | 1.9; 9 | Unless the queue is full |
| Run the slow timetable for unanswered lanes while others answer | The same | 2.1; 11 | 8.5; 509 | No |
| Make the last call by TCP although datagrams have passed | 512 nodes, 80%, two seeds | 3.4, 1.8; 247, 8 | 5.1, 4.8; 951, 771 | On a clear way |
| Let a sibling's answer by TCP earn a dial | One node and one peer, 80% | 1.2; 0 | 2.5; 0 | On a clear way |
| Give every other earned dial to a lane that has not answered | 512 nodes, 80%, mean of six seeds | 2.4; 41 | 2.7; 222 | No: behind a queue, work then stood still for a second in 3 of 100,000 seeds |
| Add a dial of such a lane after 2 s of silence | A node for each contact, 65%, mean of six | 4.3; 139 | 6.3; 371 | After a round of vain dials (5.3; 268), and at once on a clear way |

## What the tests that failed had to say

| They showed | Now |
|---|---|
| A busy node waited out its timeout twice, for the probe and for the question: 440 ms | The watch is asked after 200 ms at most |
| A datagram overtook a socket's backlog, and a healthy connection was replaced after 20 ms | One that carries work has 150 ms, which outlasts a heartbeat |
| An answer by an extra stream was no answer, so nothing was dialled for a second | It counts |
| Patience doubled to 2 s after a few lost connections | It stops at 500 ms, or one wait of a long lane |
| A blind dial became the step that others waited for | It does not, until it has connected |
| With one descriptor, a far lane lost it to a dial that nothing had earned | It yields only to an earned dial or a last call |
| A refusal sent the search to a lane that datagrams had shown dark | That lane is dialled, and not waited for |

A false alarm of a slow lane rose from 1 seed in 150 to 5, when the fallback of a mute fabric was dialled after 20 ms and not 3. It is dialled at once again, and the rate is back. The alarm's own flaw was not traced: a wider margin changed nothing.

## The simulator's checker

The deadline checker changed in four ways. It allows 2.25 s, and counts answered datagrams as signs. It excuses a pause once, to the full. And a lane has to be back by the end of the two seconds, not by the verdict.
The first form had credited a pause twice, and asked nothing of a failover without datagrams. That is how every node of 0.4 is reached, so four weathers now run without them, on bounds that [the simulator's page](../docs/internals/simulator.md#the-checkers) gives.

## Costs

| | Before | Now |
|---|---|---|
| A first contact on a dead lane, in the unit tests | under 2 ms | under 5 ms |
| A lone connection that falls silent | under 3 ms | under 6 ms |
| Either, without datagrams | the same | 250 ms for the fallback, and up to 1 s for another lane |
| A first contact whose lane and fallback are dead | 1.4 ms | [250 to 500 ms](bugs/first-contact-without-its-fallback-is-slow.md) |
| Without datagrams, a lane that returns after its turn | found within 400 ms | found by TCP's own repeat, or by the last call |

tests/protocol/search_costs_test.cpp keeps the old bounds as tests that are expected to fail.
