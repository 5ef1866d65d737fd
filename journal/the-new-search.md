# The new search: one watch for each peer, and a datagram

**Status:** built, and not fit to land. It ends the jams that were reproduced on real processes, but it makes others, and breaks promise 6 in new ways. [What fails](#what-fails) has them, and [what is next](#what-is-next) the order to take them in.
This is the first attempt. [A second](landing-the-new-search.md) builds on it, and has taken its place in [the patch](variants/the-new-search.patch).

The old search dialled to learn whether a peer lived. A dial costs eight packets and a silence took some 25, so the backlog of an outage could keep a link full for good. Each remedy had added an exception to promise 6.
The aim was to have neither. The patch's docs/internals/watch.md describes the design.

## What is done

- `Watch` (`src/protocol/watch/`) alone gives the verdict, for held work too. Admission only delays work.
- The datagram, its thread (`src/node/peers/lookout.cpp`) and a fuzzer for its parser. There is no feature bit: a peer that never answers one gets the slow timetable of dials. `stile ping` works both ways with ea3e00eb, which is all that was tried with it.
- One search (`dialer/search.cpp`) replaces the schedule, parallel dials, the sparing and saturated searches, `search/`, the machine's clock and the herald. With tests, that is about 1,700 lines fewer.
- `stile-sim` has datagrams. `stile-fleet` runs the real admission code, which no simulation had.

It costs a node one thread and about six descriptors, and every verdict 100 ms. Firewalls have to pass UDP.

## Simulated

`stile-fleet --capacity 250`, with a queue of 100 ms and 16 peers unless stated. Each cell is one run. Cuts have 30 s of load, and overload 5 s. The old search ran under the same driver. The last column is `--no-datagrams`, from just before the last change to the watch's gap.

A cell has dials for a contact; goodput as a share of the link; seconds to catch up; living peers that failed.

| Scene | Old search | Watch with datagrams | Watch with dials only |
|---|---|---|---|
| A node for each contact, 50% load, cut of 1.5 s | 28; 0.21; never; 1,877 | 1.1; 0.52; 0.8; 0 | 1.1; 0.48; 0.4; 0 |
| The same, cut of 10 s | 34; 0.19; never; 1,447 | 3.3; 0.56; 3.8; 0 | 3.3; 0.50; 2.1; 11 |
| 65%, cut of 3 s | 35; 0.12; never; 3,369 | 4.8; 0.45; never; 581 | 1.7; 0.66; 3.9; 73 |
| 80%, cut of 3 s | 37; 0.08; never; 4,737 | 6.4; 0.25; never; 2,533 | 3.4; 0.70; never; 890 |
| One node and one peer, 80%, cut of 3 s | 251; 0.04; never; 4,167 | 1.3; 0.88; 12; 0 | 25; 0.40; never; 110 |
| 16 nodes | 3.7; 0.90; 14; 2 | 1.7; 0.94; 24; 1 | 1.9; 0.87; 12; 404 |
| One node and 1,000 peers | 3.4; 0.94; 17; 0 | 1.6; 0.78; never; 2 | 2.8; 0.81; 18; 747 |
| 16 nodes, five times the link | 2.8; 0.57; 42 failed | 2.2; 0.52; 45 failed | 2.7; 0.31; 5,510 failed |
| The same with two dead peers: the latest verdict | 27 s | 2.1 s | 4.7 s |
| A first contact, its lane dead | 1.4 ms | 3.4 ms | 250 ms |
| The whole fabric dead | 12 ms | 3.4 ms | 250 ms |
| Its lane and the fallback dead | 1.4 ms | 500 ms | 500 ms |

After a cut, the latest verdict is 2.1 to 2.4 s, against 2.2 to 2.5 s. What is beyond 2.1 s is a handshake's overtime.

**What each part gains alone.** Fewer dials end the jam of rare contacts, and the datagram adds nothing there. At 65% its questions are what keeps the jam. The datagram gives the quick failover, the verdict for held work, and living peers' survival under admission.

**The target is not met:** recovery at 80% with a node for each contact, under two dials, and no verdict after 2.25 s. N contacts that wait need N/2 answers a second if each is to be judged in two seconds, and a link that is 80% full has little to spare for those.

## On real processes

One run each, on four cores beside a build. All ran before the last few changes to the timetable.

| Reproducer | |
|---|---|
| One peer after an outage; rare contacts | Held: 1,481 of 1,481 trains, at 1.0 dials each |
| A machine that is cut off; a busy sender's push; an outbox that its own node holds; senders that dial a starved receiver | Held |
| A [restarted peer in the line](bugs/work-that-gave-up-starves-its-peer.md); [credit waiters under a cap](bugs/cap-starves-credit-waiters.md) | Broken with the watch alone. They hold with their own fixes, which were run without the watch |
| A burst of gets | **Broken.** Finished blocks are 28% of the link, against 3%, and none fails. Hedges still have no budget |

## What fails

1. **Questions jam a link where each contact has a peer of its own,** since none can be shared. In `bottleneck_test.cpp`, which the old search passes, half load catches up in 7 s against 5. At 80% with no limit to the queue, questions reach 2,400 a second and nothing recovers. At twice the link it collapses once some 700 contacts are held.
   Held work must be asked about, a lost or late answer earns up to ten more questions, and then held work is released to dial.
2. **Work can fail after less than two seconds of outage.** Held or queued work is asked about only when its last sign is 1.4 s old. So an outage of 0.7 s at the wrong moment fails it. `NeedsNoPlaceToFailInTwoSecondsOnceItsPeerHasHungUp` shows the early verdict.
3. **Links that creep** fail living peers in 19 of 100 seeds (`--weather creep`). TCP's acknowledgements no longer count behind a deep queue, and an answer that takes over 2 s is no sign.
4. **Some refusals seem to take 30 s, not 2.** `LocalUsers.*` (two) and `Identity.ANeighbourOnAWildcard*` do not end in time. By reading, datagrams are answered there and `Outbound::heed_peer` does not set `is_refused`. A path that passes only datagrams and handshakes also takes 30 s.
5. **A reset no longer brings up every lane** (`Memory.AnIdlePeerKeepsNoBufferOnAnyLane`).
6. **`stile-sim` fails 20 of 20,000 seeds.** In 14 the verdict is up to 200 ms late (504, 1232), probably since an endpoint that learns lanes turns to a new watch. In 6 the work stands still for a second (2762). Its checker was also changed: it allows the 100 ms, and counts datagrams.
7. **17 other unit tests of `protocol_tests`.** These are real: a fabric that falls silent under a busy node is left after 440 ms, not 250 (`ASilentFabric`); a far fallback is missed with one descriptor; overtime reaches 2.315 s (`LongLane`).
   The rest (`Stuck`, `Lanes`, `Grace`, `Rival`, `Silence`, `ABusyHost`, `ATargetThatLags`, `FlushUnderFaults`, and four of few descriptors) are not yet understood. Most expect a redial that now takes an answer to earn.

`faults_tests` passes 163 of 165, and `node_tests` 528 of 532. The two faults are tests of known issues, which were stopped after 30 s.
`transfers_tests` passes 93 of 97. `AFinalFailureTimed.IsNotReportedBeforeItsWritesHaveExpired` expects 20 ms between the verdict and the expiry, and the verdict is now 100 ms later. `AnOutdatedPeer.*` (two) and `AFailedPush.NorIfItsOwnHaveBeenClosed` were stopped after 30 s, and may be failure 4.
36 of the 48 `starvation_tests` were run, and pass.

**Not run:** the other suites, Python, the histories, the sanitizers, the linters, the fuzzer, the simulator's gates and pinned seeds on the final code, and the planted bugs. Eight of those were rewritten for the watch, and are only known to apply. Two went with their code.

No test on real processes had its limits changed. Unit tests of deleted rules are gone, those of the deadline allow the 100 ms, and `OneLaneFirst` allows a failover 5 and 6 ms, for 2 and 3.
Three tests of known issues now expect success: two of a returning lane with one descriptor, and one of a target that lags.

## Tried and dropped

| | |
|---|---|
| The review's timetable: a gap of eight round trips, and a question every 125 ms | Questions alone jammed 50% load (goodput 0.38), and 80% had 40 for each contact |
| Letting any answer by TCP earn a dial, or widening to the fabric behind a queue | Delay earned dials again |
| Sparser questions: a gap of 1.75 s, and 400 ms between them | 65% caught up in 11 s, but 821 living peers failed at five times the link |
| Two last rounds, and 50 ms between questions | Far fewer failed at five times the link (9 against 187), but a short queue jammed worse |
| Putting the redial of a lost SYN off by up to 6 s, at random | 65% caught up in 6 s, but 80% did not, and far failovers would wait |
| The long gap after any lost question | A second fault left work standing for 1.4 s: 73 of 20,000 seeds |

## What is next

1. **Decide what gives way when a link cannot carry the questions.** Failures 1 and 2 pull the gap in opposite directions, so no constant cures both. I would give a node one budget of questions for each machine, tied to the answers that it gets. A watch that is refused a question would count that time as its own absence, so the verdict is late and never wrong.
   That is one exception to promise 6, in place of three. The only way that I see to have none is to refuse new first contacts with `try_again` once the budget is spent.
2. Ask once, and early, where a round trip is long, and never again while an answer may be in the queue. Count TCP's progress as a sign behind such a queue. That is for failure 3, and the collapse at 80%.
3. Failures 4 to 7, and then what was not run.
4. Transfers, outboxes, drains and NIXL still keep clocks of their own. They get only `FailureReport::silence` from the watch. A saturated node does not yet tell the watch when work was issued.
5. A budget for hedges. `LossDetector::timeout` is capped at 300 ms, though a copy of a get may take seconds.
6. Delete what is now unused: `Urgency::follower` and the ready queue's followers, `has_unread_handshake`, `round_trip_deviation`, `quiet_for` and some constants of `tuning.hpp`.
7. The documents state promise 6 without its exceptions, which is not yet true. The known issues, `limits.md` and one paragraph of `threads.md` still describe the old search, and link to deleted tests. Two journal entries and tests/history/README.md link to sections of `overload.md` that are gone.

Of the review's four bugs that were never reproduced, two were in code that is deleted. A snapshot's hang, and `Turn::to_` after a redirect, were not looked at.
