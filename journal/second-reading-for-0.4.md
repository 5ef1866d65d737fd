# A second reading of the tests that changed for 0.4

An author who changes a test to suit a fix can hide a defect without meaning to. So an independent model, which wrote none of the code, read every existing test, checker and planted bug that changed or went. The verdicts are model-labelled, and come from reading unless a run is named.

## Looser

| Change | Does it hide a defect? |
|---|---|
| `creep` weather: a standstill is allowed, and ends its seed | **Yes.** Left to go on, [2 of 12,000 seeds fail the peer of a lone machine](bugs/x23-creeping-link-fails-living-peer.md). Standstills had no limit either. Now 95 of 1,200 may stand still (64 do), and 8 may fail beside another machine, not 12 (2 do) |
| `creep`: any TCP acknowledgement puts the checker's deadline off | Only lateness. It is wider than the origin's rule, which needs a deep queue, and was widened after 5 seeds were up to 15 ms late. `creep` has no faults, and no other weather has the excuse |
| `--holds`: one held endpoint excuses every origin's standstill, and may hang up any lane | It could hide a neighbour that waits for a held one. Runs without that flag are as before |
| Movers: bytes out of order, pins under a pull or loan, a hang-up under a pull | No. Each needs a mover, and every byte and pin is still accounted for |
| The planted bug `loans-never-confirmed` is gone | No. `AGetKeepsItsFenceUntilItsPullEndsAndIsThenConfirmed` requires that probe |
| `AndThatLaneWaitsForNoTurn`: 60 to 70 dials a second, for 4 to 7 | No. That is the fix, and the other lanes now have a limit |
| Five Mooncake tests probe, take the new name, or expect a refusal | No. They allow fewer writes to land. Senders that relied on the old rule must change, as the upgrade steps say |
| `page_faults_test.cpp` waits for a tick before its fault | It steps over the 10 ms in which a displaced handler is not yet back. That is a known issue, with no test |
| mpi4py's tests lower the thread level or pass the override | No. The default is refused, and a test requires that |

## As strict, or stricter

- `test_a_replaced_engine_gets_no_write_after_two_restores` was changed after it failed, but its scene is the old one: all 20 writes reach the old engine. It passed 3 runs of 3, and failed 3 of 3 once the successor's wait ignored restores. A notice can slip in before the fault is injected, which cost one write 2.7 s and changed no verdict.
- `BrokenDevice` and `HungCopy` required a reset's wrong `ok`, and now require the error. Both ways of going on are still checked.
- `Learning` has lost its wait, `SaturationTimed` is back at 2,250 ms, and the gate fails if a release history is not judged.
- The bottleneck, schedule and other race tests follow the new calls, with no limit changed. So do the fuzzers and the engines' stand-ins.
- Each other known issue whose test went has a required one. The siege's pinned seeds moved, and only show a known issue.

## The histories

NIXL's history had been eased twice. To retry a call that raised is sound, since such a call sends nothing, and a repeat would be caught. But it allowed two raises for each batch of losses, judged none for a dead target, and **required none**, though the promise is that nothing arrives after a loss that was not told.

Now a call raises at most once, and only if the last one to that name is in doubt, and nothing arrives after a sure loss without a raise between. A history with 23,096 raises keeps both rules. With its raises deleted, it breaks the second 29,033 times.
The old forgery planted five raises, which a node with enough predecessors excused. The new ones bring their own predecessor.

The Python history excused a write for a dead process if its sender had never used that buffer. That excuse is gone.

## Credits, movers, admission and the engines

Another independent model read the later changes, and ran nothing. No limit, seed or workload of an older test was eased, but for these.

| Change | Does it hide a defect? |
|---|---|
| The tests default to `STILE_MOVERS=0` | It could. Old tests see what they saw, but with movers no deadline is judged, and the suites of chaos, takeovers, calls, memory shortage, hostile peers, libfabric and the engines' dead senders do not run. The repeated suites require no pulled byte, and a connection with a fault lends nothing |
| A wait for credit is no standstill, in weathers with links | It could in `assault` and `gridlock`, where the check of starvation is off too. Only `--credits` has the excuse, and no test passes that flag, so links are simulated without the default's credits |
| The new tests of priority ask for three urgent blocks to one, not five, and for no order under a sanitizer | Not known. They try for a minute, and none requires that they fail without credits |
| Held work may fail 2 s after its hold, not its release | No. That is the new promise. Its lateness is bounded only while a sibling asks, and not in `crush` |
| A NIXL read may fail before its deadline | No. Two rules with forgeries judge it, though a history need have no such read |
| The four tests of a hang-up went with their rule | No, the issue is listed. But the standstill for which [the rule was undone](a-hang-up-ends-the-lease.md#undone-and-restored) had [another cause](bugs/work-waits-for-dead-fabric-lanes.md) too |
| The planted bug `streams-outlive-their-lane` is gone | No. It was new, and `FailOverWithNothingStagedAndOneVerdictForTheLane` requires that the streams close |

The Mooncake tests keep their moments and verdicts. Two no longer show that their scene came about: that a name was forgotten, and that no thread could start.
A refused piece counts as movement only when the origin's floor has passed it. `ARevocationUnderFire` had unordered puts into one place, and now gives each its own.

## Lists, direct lanes, weights, drains and the cache

A third independent model read the changes after dbb6e115, and ran nothing. These are looser.

| Change | Does it hide a defect? |
|---|---|
| `GetsNoOvertimeForNewsThatWasOld...` has lost its case with one descriptor | It could. That scene now makes the deadline wait, by design, and nothing took its place. The same scene with two descriptors, of which the endpoint keeps one, should fail at exactly 2 s |
| `ThatWasStoppedInItsHandshakes...` counts the fallback's dials from before its connections are killed | **It could.** The fallback is dialled during the kills, so the test passes however long a turn lasts. It should bound the turns of the three dead lanes |
| `AHandshakeOutlastsACache...` no longer counts connections after the cache shrinks | No. Descriptors are now given back when a dial waits, and the handshake must still survive |
| The planted bug `grace-outlasts-the-dial` has a second edit, though its code is unchanged | It is now a larger bug. The simulator did not catch the smaller in 95,000 stormy, eclipse and rationed seeds, since the grace is bounded far below its limit. `Grace.AFallbackWhoseHandshakeWasHeldUp...` does |
| The simulator lets an origin with few descriptors hang up when it has no work waiting, even if it does not keep to one lane | Only a needless hang-up, in `rationed` and `eclipse`. It is now excused only while the origin is told to keep to one lane |
| The tests of lent pages went with lending | Not at a sender. But no test between nodes now receives an older node's lent records |
| The chaos tests draw one number fewer for each node, and the seeds named for rations meet a cache | The work is of the same kind, but those seeds may no longer reach the cases that they are named for |
| With `--restart-at`, the fleet's judge excuses any error, however late, in work for a killed process | It could, in that new scene alone |

The other tests and the planted bug that went had no caller left in the node for what they tested, or went with the rations themselves.
The wait for credit now has a bound in storms, the history with movers judges time, a hang-up has its tests again, and chaos and the engines' senders run with movers. That closes most of the gaps above.
One Mooncake test keeps to the lanes in that second run, as in its first. `drain` is left out of the test of junk arguments, as `close` is.

Two new tests could have failed by chance, and were mended. The example of maintenance, which also runs under TSan, made eight unordered pushes into one place. And the fixture of the tests of GPU references could wait twice for one completion.

## The last changes

An independent model read the changes from ea3e00eb to 46c70775, and ran nothing. No limit, seed or workload of a required fault test was eased.

| Change | Verdict |
|---|---|
| `NorIsABusyOneUnless...` needs two slow answers | The policy changed, and the old test was not wrong. The new one pins both answers. A limit begins a round trip later |
| `FailsNobodyInItsBacklogOnABusyLink` was a known issue | Stricter. But promise 6 gained an exception of up to 1 s for such a backlog |
| `IsNotSeenInATakerThatDied...` first counts a program | The old scene was wrong, since no taker exists without one. The next test has a real program |
| `ItDoesNotCompleteWhileItsOwnMover...`, `fetch_a_part` | The old scenes depended on their own thread's timing. Their assertions are unchanged |
| The limit of 2,250 ms, seven required scenes, the bound on the fallback's turn, the excuse for an idle hang-up, the fuzzers | Stricter. With one card the model of a contested link is as before, and the planted bug is the same |
| `--sparing` in the simulator | New, and weak on time. A lane may be missed unless it was sound for all of the 2 s, not 600 ms, and one of the two checks of a standstill is off. Other runs are as before |
| The history among late peers | New, and looser than the others. Work that began before an outage gets 2,450 ms, answered or not. Any lateness of the client's event loop counts as a wait for a core. Four of five forgeries have no fault or queue, so they do not test an allowance, and none fails too soon |

The [independent check](checking-release-0.4.md#where-the-checker-was-wrong) eased its own checker. No excuse covers a wrong byte, and the documents allow what they excuse. But two changes are not as strict as what they replaced, and two excuses are wide:

- **Under overload, any failure that overlaps a split and comes 1.95 s after its request passes.** The seven that failed after 1.3 s with no lane show a [known issue](bugs/full-link-fails-peers-after-an-outage.md), not a wrong checker.
- **The twelve hosts' load was lightened.** The late signal handler was the harness's fault, but mending it did not need that. The first load has no verdict.
- Stale metadata is excused for good once its peer has registered anything again. A slow Mooncake transfer to 0.3 is excused whether or not its buffer was fresh.

**In the product.** The changes to a 0.3 engine's clock and to a held reset are sound. Two others were not quite:

- `SlotsFile::taker_of` did not check a taker against the count of programs. So under a running agent, junk in a block's state could still skip that block with no error.
- `BusyCards` published a card's lanes and its time without order. On a weakly ordered processor, the scheduler could read one place past an array.

**The failure after 2,586 ms** [in the saturated history](requiring-the-old-scenes.md#the-rest-of-the-audit) is not explained, but hardly comes from the newest code.

| Suspect | Why not |
|---|---|
| `Admission::excuse_return` | The endpoint must have had no connection, and a spell of late answers must begin 1 s or more into its wait. The two seconds then count from before that machine's last answer |
| `excuse_silence`, the sparing search | They need eight late peers, and there are three |
| The dating of reports | It acts only at a read, from which the checker counts too. Its dates became earlier |
| `Origin::handle_closed` | It excuses only what the next write or dial would have |
| `AnswerDelays` | It is 50 ms at most, and moves no deadline |

The likeliest cause is older. If a saturated thread's timer is over 100 ms late at the deadline, `Dialer::has_yet_to_look` gives 250 ms from when the next dial leaves. Two waits of 170 ms for the thread then make 2,590 ms. A thread that is slow to ask after the last answer could do the same. Both are guesses.
