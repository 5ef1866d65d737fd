# A libfabric index is a process

## The problem

`FI_FENCE` must order all the work for one peer, and a peer may have many addresses. The provider accepted work before it knew whom an address led to.
It then judged, for each pair of addresses, whether they might be one node: by lanes in common, IP addresses, which keys had worked where, and who had been alive when.
Some fifty entries in [bugs/](bugs/README.md) are cases of that judgement. It ended with one wrong answer and four ways to fail a sound peer, and each fix had traded one kind for the other.

## The options

| Design | Result |
|---|---|
| Accept unanswered work, and let fences pass it | A signal passes its own peer's block |
| Accept it, and hold fences until it is answered | One dead address holds up and cancels every peer's fences |
| Ask before every first operation, by a name too | Sound, but each first call gives `-FI_EAGAIN`, and a name already says who it is |
| **Accept work only once its process is known** | Chosen. There is one Stile endpoint for each process, so a fence is that endpoint's fence |

A name now has the whole incarnation, every part carries it as its owner, and text gives `-FI_EAGAIN` until it is answered.
`Order`, `Keys`, the merging of peers, the reminders and their clock are gone. `Leftovers` stays, keyed by incarnation: closing an endpoint leaves its writes in doubt, and only its own reset ends that.

## Three things that the plain rule got wrong

**A re-enabled index cannot always say `-FI_EAGAIN`.** Programs written against 0.2 read an error, call `fi_enable` and write, with no retry. After a rejection the process has just
answered, so it is not asked again. After a loss it must be, since a restart on the same ports should be followed. Waiting inside the call for a moment was considered, but then
acceptance depends on timing. Instead the vector's only index accepts work and holds it: there is no other to be out of order with, and one that is inserted meanwhile waits.

**The newer address is not always the successor.** So both addresses that share a socket are asked, and not only the older.

**The block may come before the insertion.** A block by a dead process's name, then the successor's name, then a signal by that: the old provider cancelled the signal, and the plain rule lets it land.
So a fence has such an index asked first, and is refused only if the answer comes from its own process. A dead node that merely lists the same private lane costs it up to two seconds, and no error.

A wrong guess: that one question by the index's own address would do. That lane may be down while the process lives by its others, or be a relay that was turned.
So the process's own endpoint is probed at the same time, and the question counts only if that finds it lost.

## What that left

A block with Y's key, by an index that stands for X, fails. That it also stops a signal by Y's index takes [a rule about keys](whose-key-it-is.md).
The old provider caught it only where the index was a relay's, by waiting. That is why a dead peer behind a relay cancelled everybody's fences.

## Tests

Every call in `recovery_test.cpp` now retries `-FI_EAGAIN`. Scenes that post to a stopped process by text now add its incarnation to the text. The others that changed:

| Before | Now |
|---|---|
| `UnlistedName.KnownIssueASignalInAnotherRegionPassesAWriteByAnotherNodesName`, with a forged name | `MovedAddress.*`: two processes and an address that really moves. The last one pins the limit |
| `UnlistedName.AKeyThatAnyAddressOfTheNodeHasUsed…`, `.ThoughThatAddressUsesItOnlyAfterTheWrite` | The same names. The signal is cancelled at once, so its entry may come first |
| `TurnedRelay.AFailedBlockStopsASignal…`, `.AndThoughItWasGivenBeside…` | Weaker at first, since the block's key had been used at the target before. [Since restored](whose-key-it-is.md#asking-the-fences-process) |
| `UnlistedName.AWriteThatFails…`, `.AndIfOnlyTheWritesLastSegment…`, `.TextThatWasLookedUp…`, `.AndSoDoesANameThatDoesNotSay…` | `.TextThatWasLookedUpMustStillBeAnswered`: the block is refused, whatever its keys |
| `UnlistedName.SoDoesTheNodesOwnName…`, `.HoweverManyOtherRegions…` | `.TheNodesOwnNameIsOnePeerWithIt…`; the same name |
| `Recovery.KnownIssueTextThatHasNeverAnswered…`, `.NorForAnOperationOfNoBytesByText…` | `.NorForTextThatHasNeverBeenAnswered`: the fences succeed |
| `Recovery.KnownIssueAWrongKey…`; `ForeignFirstLane.KnownIssue…`, `.OneThatTheOriginHasTooStays…` | `.NorDoesAWrongKeyThere`; `.NorDoesOneThatLeadsToAThirdNode`, `.OneThatTheOriginHasTooFailsNothing` |
| `Recovery.ASignalThatAwaitsItsNode…`, `.NorDoesOneThatIsAbsorbed…`, `.AWriteThatFailsAtARelayWhichOnceLed…`, `.ASignalByANewNameDoesNotPassABlockByALaterLane…`, `SlowSpelling.ASignalDoesNotPassWhatARelay…` | The block no longer fails or waits, as it has the process's other lanes. It is in memory when the signal is. The first three are `.ASignalThatAwaitsItsNodeDoesNotPassABlock…`, `.NorDoesOneWhoseLaneIsDown…` and `.ASignalFollowsAWriteByARelay…` |
| `SlowSpelling.AWriteThatFailsAtARelayWhichNeverAnswered…`, `NewName.AWriteThatFailsBeforeItIsAnswered…`, `Recovery.NorOneByTheFirstLane…`, `OneLaneNeighbour.*` | The block's call is refused. The first two are `.AWriteByARelayWhichNeverAnswersIsRefused` and `.AWriteIsRefusedAtEachTry…` |
| `Recovery.ASignalByANewNameDoesNotPassAWriteThatIsOutstanding…`, `.ABlockThatFailsWithADeadProcess…` | The signal is refused, where it was cancelled |
| `Recovery.APeerThatIsInsertedAgainFails…`, `.ALoneLaneThatIsDownIsHelped…` | A dead process's name costs one `FI_ECONNRESET`; text whose only lane is down is refused |
| `Configured.NineIpv4LanesFitANameAndTenDoNot` | `.ANodeHasANameHoweverManyLanesItHas`, `Names.TheLanesThatDoNotFitAreLearnt` |
| `OldNodeBehindARelay.*` | `WriteInARelay.*`, with a node of today |
| `Model.KnownIssueARelayThatIsDown…` | `.ARelayThatIsDownFailsNoSelectionThatLacksTheFirstLane` |
| `Model.AFenceThatIsCancelled…`, `.EachOfAThousandPeersThatWait…` | `.NoneOfAThousandPeersWaitsForTextThatIsNeverAnsweredOrFailsWithIt` |
| `Model.ARelayComesFirstBeside…`, `.AFirstLaneStaysFirst…` | `.AnyOneLaneServesEveryIndexInWhateverOrderTheLanesWereJoined`: all 24 orders, each with every lone survivor |

The model keeps its seeds and faults. It excuses a write that never lands only if its index may have stood for another process. It also checks that no write is cancelled for another process's failure.
Faults planted in the provider broke this many of 3,000 seeds:

| Planted | Seeds |
|---|---|
| An index that is asked again ignores the answer | 568 |
| Shared sockets are ignored | 384 |
| A removed peer's unread error is forgotten | 102 |
| An index moves on while its old process's error sticks | 69 |
| Work does not wait for leftovers | 36 |
| An index moves on while its old process has work outstanding, and no error yet | 0: the process must come back between the probe and a second index's question. `Model.AnIndexDoesNotMoveOn…` plays that, and catches it |

## Newer releases of libfabric

libfabric skips a provider that declares an older API than the program asks for. Declaring the headers' version would fail again at the library's next upgrade, so the provider declares all of release 2.
Built with 1.17's headers, it completed a write under 2.6.0, asked for as 1.17 and as 2.6. Built with newer headers, `fi_cq_readerr` would have written past an older caller's entry; it now stops at `err_data_size`.
