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
| The planted bug `grace-outlasts-the-dial` has a second edit, though its code is unchanged | It is now a larger bug. Nothing shows that the simulator still catches the smaller |
| The simulator lets an origin with few descriptors hang up when it has no work waiting, even if it does not keep to one lane | Only a needless hang-up, in `rationed` and `eclipse` |
| The tests of lent pages went with lending | Not at a sender. But no test between nodes now receives an older node's lent records |
| The chaos tests draw one number fewer for each node, and the seeds named for rations meet a cache | The work is of the same kind, but those seeds may no longer reach the cases that they are named for |
| With `--restart-at`, the fleet's judge excuses any error, however late, in work for a killed process | It could, in that new scene alone |

The other tests and the planted bug that went had no caller left in the node for what they tested, or went with the rations themselves.
The wait for credit now has a bound in storms, the history with movers judges time, a hang-up has its tests again, and chaos and the engines' senders run with movers. That closes most of the gaps above.
One Mooncake test keeps to the lanes in that second run, as in its first. `drain` is left out of the test of junk arguments, as `close` is.

Two new tests could have failed by chance, and were mended. The example of maintenance, which also runs under TSan, made eight unordered pushes into one place. And the fixture of the tests of GPU references could wait twice for one completion.
