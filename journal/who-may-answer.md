# Who may answer a dial

**Problem.** An endpoint decided whether a newcomer was its peer's restart from hashes of cards, machine ids, boot ids and namespaces, from marks on vacated sockets, and from which lanes refused.
Each fix moved a case between two lists: seven ways to lose a write or get a wrong answer, and thirteen to keep a living peer out. An eighth needed no fault: with Docker's address as every host's first lane,
a lookup returned the sender's own handle, and a handoff landed in its own memory.

| Option | Outcome |
|---|---|
| More evidence of death | None exists. A rebooted machine and a clone beside a paused peer send the same bytes |
| An address means one process for ever | Safe, but every restart would need a new address from somewhere, and programs that reset and look up again would stop working |
| Have `resolve` drop lanes that are this machine's | Mends Docker's bridge and no other case |
| **Pin one process, and move the pin once it is lost** | Chosen. Taking a living process for lost is harmless, since work goes only to its handle's owner and writes in doubt expire |

`PeerIdentity` keeps, for each lane, where it last led. That is all of its evidence, and it is dropped whenever the peer is heard.

## What the first design got wrong

- **A reset cannot wait two silent seconds for the old process,** since it has only two itself. The first reset after a restart behind a dark lane would always fail. It waits 1.5 s.
- **Refusals go stale.** A lookup that begins while the peer is down collects a refusal on every lane. The restart's first answer then made it a node on one lane only. So a process that is seen for the first time voids earlier refusals. That costs one backoff, of at most 32 ms.
- **A stale handle must not move the pin.** Its owner is lost at once, which would let in whoever answered last. The pinned process has to be lost too.
- **The sender itself matched,** as typed text and as a successor, where its first lane is private. A node knows its own incarnation, so it matches only if it has every lane.
- **Typed text would have got worse.** The deleted ids also made a standby with one of the addresses wait for a slower peer. The verdict now says which of its listed addresses a node lacks, which it knows, and such a node waits half a second.
- **Finding out again is not free.** Each reset, and each new process, needed an answer on every lane afresh, and the origin's own stops voided those it had. Under TSan and load, resets failed with `peer_restarted` though the restart had listened for 1.1 s. That a process was on no lane is now remembered until it speaks.
- **The hello left before the verdict,** so a neighbour kept a session for each dial. It now waits if the share is another's, which costs a successor one round trip.

**Cost.** A restart behind a silent lane is reported after two seconds, where ids often showed it at once. A restart is reported only once every lane has been tried, the fallback too.

## Bystanders

"Taking a living process for lost is harmless" was wrong: a notification has no handle. With Docker's address as a first lane and two nodes on a host, a pause of two seconds let the sender's neighbour
answer a reset. It got the next notification, and its lanes replaced the peer's, so that even the peer's handle gave `bad_key`. A transfer with 15 s to spare failed after two.

| Option | Outcome |
|---|---|
| No partial match counts while a lane is silent | Not built. It keeps out a machine that reboots with a card missing, and a restart behind a dark lane |
| After a meeting, a node with hosts of its own must answer on a lane that led to the peer, even if the rest refuse | Tried. A peer can die before its first lane's handshake is over, and its restart was then kept out (`Learning.AWholeAddress…`) |
| **The same, but only while a lane is silent** | Chosen. It needs no history, so it also holds for an endpoint that is made during the pause |
| **A node that answered before the peer last spoke shows nothing on that lane** | Chosen. It also covers relays, and a peer that has died. A node that lists every lane is exempt, or a standby could never take over |
| **Keep the lanes of former processes,** the first and the last three | Chosen. Going back to the given address would lose what was learnt from one lane |
| **A transfer's endpoint wants one process, and silence never loses it** | Chosen. The cost: a restart behind a dark lane ends a transfer at its deadline, with `peer_failed` |

A lookup by the old address also failed after an ordinary restart, since the private lane never led to the new process. A lane that leads to a worse match no longer counts against a node that lists them all.

`Standby.TakesOverFromAStoppedPeerWhichThenAppliesNothing` asserted this very bug: its standby had the first lane all along. That scene is now `ThatHadItAllAlongTakesOverOnlyForItsHandle`,
and its assertions are in `ThatGetsALaneTakesOver…`, where the lane changes hands. `TakenFirstLane` now waits until the peer has answered on the lane that is to be taken from it.

## Tests that were replaced

Where a reset had to fail, it must now succeed at the newcomer, a put must land there, and the old peer is then woken: its memory must stay as it was.
`Succession.*` and `Standby.*` in tests/faults do this with separate processes and SIGSTOP. In tests/ports the nodes share a process, each in a network namespace, and a pause is an injected stall.

| Was | Is |
|---|---|
| All of `peer_lanes_test.cpp`, `Vrfs.*` and `FirmwareTimed.*`, which tested the ids | `Pin.*`, `APeerThatRebootsWithACardMissingAndAPutInDoubtIsTaken`, `TheDoubtEndsAtAClone…` |
| `Squatter.KnownIssueAMemberThatAnswersFirst…` | `AMemberThatAnswersFirstIsSentNoWork…`, `NorOnceThePeerIsLost`, `NorIsItAsked…`. Every `Squatter` test now checks that the impostor got no work |
| `Identity.KnownIssueANewcomerOnADeadNodesFirstPort…` | `ANewcomerOnADeadNodesFirstPortAnswersForTypedTextAlone` |
| `known.hung-then-restarted-peer-gives-peer-failed` | `APeerThatHangsAndComesBackWithOneCardHasRestarted` |
| `known.wildcard-disowns-lost-address` | `LostAddressTimed.*` |
| `TakenFirstLaneTimed.NoResetSucceedsThereWithAPutInDoubtAtAPeer` | `AResetThereEndsTheDoubtAboutAPut` |
| `TakenFirstLaneTimed.NorAtOneThatHasTwoAddressesOfAPausedPeer` | `SoDoesOneAtANodeWithTwoAddressesOfAPausedPeer` |
| `TakenFirstLaneTimed.NorIfThatPeerIsCutOffAtItsThird` | `AlsoIfThatPeerIsCutOffAtItsThird` |
| `MovedCardTimed.NoResetSucceedsThereWhileThePeerIsPausedWithAPutInDoubt` | `AResetThereEndsTheDoubtAboutAPutAtThePausedPeer` |
| `MovedCardTimed.NorIsItTakenWhileThatPutStillWaits` | `ItIsNotTakenWhileThatPutStillWaits` |
| `MovedCardTimed.NorIfThePeersOnlyOtherLaneHasNeverBeenUsed` | `TheDoubtEndsIfThePeersOnlyOtherLaneHasNeverBeenUsed` |
| `MovedCardTimed.NorIfThatCardIsBehindARelay` | `TheDoubtEndsIfThatCardIsBehindARelay` |
| `MovedCardTimed.NorIfThePeersOtherLanesAreBehindRelays` | `TheDoubtEndsIfThePeersOtherLanesAreBehindRelays` |
| `MovedCardTimed.NorIfALaneThatIsCutOffLeadsToThePeersWildcard` | `TheDoubtEndsIfALaneThatIsCutOffLeadsToThePeersWildcard` |
| `MovedCardTimed.NorIfItLeadsByARelayToThePeersLoopback` | `TheDoubtEndsIfItLeadsByARelayToThePeersLoopback` |
| `MovedCardTimed.NorAfterARedirectToThePeersOwnAddress` | `TheDoubtEndsAfterARedirectToThePeersOwnAddress` |
| `MovedCardTimed.NorIfThatPeerHasTooManyLanesToTellOfIt` | `TheDoubtEndsIfThatPeerHasThirteenLanes` |
| `MovedCardTimed.NorIfThePeerIsCutOffAsWell` | `TheDoubtEndsAtACloneOfItsMachineIfThePeerIsCutOff` |
| `MovedCardTimed.NorThenAtAMachineThatIsInAnotherBoot` | `TheDoubtEndsAtACloneOfItsMachineIfThePeerIsCutOff` |
| `MovedCardTimed.KnownIssueOneDoesAtACloneIfThePeerIsCutOff` | `TheDoubtEndsAtACloneOfItsMachineIfThePeerIsCutOff` |
| `MovedCardTimed.NorAtACloneIfOnlyAnAdvertisedRelayLeadsToThePeer` | `TheDoubtEndsAtACloneIfOnlyAnAdvertisedRelayLeadsToThePeer` |
| `VacatedSocketTimed.NoResetSucceedsThereUntilThePeerIsDead` | `AResetThereEndsTheDoubt` |
| `VacatedSocketTimed.NorAtAWildcardThatHasTwoOfWhichTheOriginHasNotHeard` | `SoDoesOneAtAWildcardThatHasTwoOfWhichTheOriginHasNotHeard` |
| `VacatedSocketTimed.KnownIssueOneSucceedsIfThePeerHasGivenUpManySince` | `TheDoubtEndsThoughThePeerHasGivenUpManySince` |
| `TakenSecondLaneTimed.KnownIssueItPassesForOneWhoseMachineIsSilent` | `ItDoesNotPassForOneWhoseMachineIsSilent` |
| `TakenSecondLaneTimed.ButANewEndpointReachesItOnceNoMachineHasTheOtherAddresses` | the same name |
| `PutInDoubtTimed.NoResetSucceedsAtTheNewcomer` | `ThePeerIsReachedAgainByItsHandleAfterResetsAtTheNewcomer`, `ThePeerIsReachedAgainByItsAddress`, `TakenFirstLaneTimed.AResetThereEndsTheDoubtAboutAPut` |
| `PutInDoubtTimed.NorDoesTheResetThatCancelsIt` | `TheResetThatCancelsItCompletesOnlyOnceItHasExpired` |
| `PutInDoubtTimed.NorIfTheConnectionsAreLostAndThePeerIsCutOff` | `TheDoubtEndsIfTheConnectionsAreLostAndThePeerIsCutOff` |
| `PutInDoubtTimed.NorAtOneThatHasTwoOfThePeersAddresses` | `AndAtANodeThatHasTwoOfThePeersAddresses` |
| `PutInDoubtTimed.KnownIssueAResetSucceedsAtOneThatHasThemAll` | `AndAtOneThatHasThemAll` |
| `PutInDoubtTimed.TheNewcomerIsTakenOnceThePeersOtherPortsRefuse` | the same name |
| `PutInDoubtTimed.TheCallerMaySayThatTheNewcomerIsThePeer` | the same name |
| `PutInDoubtTimed.ARedirectToOneOfThePeersOwnLanesDoesNotSayThat` | `TheDoubtEndsAfterARedirectToOneOfThePeersOwnLanes` |
| `AddressesTimed.NoResetSucceedsAtANodeThatHasOnlyTheLaneThatAnEndpointKeepsTo` | `TheDoubtEndsAtANodeThatHasOnlyTheLaneThatAnEndpointKeepsTo` |
| `AddressesTimed.AStandbyWithTwoFloatingAddressesIsTakenOnlyOnceTheThirdRefuses` | `AStandbyWithTwoOfThreeFloatingAddressesEndsTheDoubt` |
| `FloatingAliasTimed.NoResetSucceedsAtAStandbyThatGetsThatWithoutTheCallersWord` | `AStandbyThatGetsThatEndsTheDoubt` |
| `FloatingAliasTimed.NorIfEveryLaneIsGivenByIt` | `AlsoIfEveryLaneIsGivenByIt` |
| `FloatingAliasTimed.NorIfThePeerHasSixteenLanes` | `AlsoIfThePeerHasSixteenLanes` |
| `PartlyFloatingTimed.NoResetSucceedsAtAStandbyThatHasTheOneAddressDialled` | `AStandbyThatHasTheOneAddressDialledEndsTheDoubt` |
| `PartlyFloatingTimed.NorIfOnlyTheUnlistedSocketWasGiven` | `AlsoIfOnlyTheUnlistedSocketWasGiven` |
| `PartlyFloatingTimed.NorIfItAlsoHasThePeersFirstAddress` | `AlsoIfItAlsoHasThePeersFirstAddress` |
| `FloatingBehindNatTimed.NoResetSucceedsAtAStandbyThatAdvertisesAnother` | `AStandbyThatAdvertisesAnotherEndsTheDoubt` |
| `FloatingBehindNatTimed.KnownIssueAResetSucceedsAtOneThatAdvertisesTheSame` | `SoDoesOneThatAdvertisesTheSame` |
| `FloatingAliasTimed.KnownIssueTheStandbyIsKeptOutThoughThePeerIsDead` | `TheStandbyOfADeadPeerIsTaken` |
| `SameConfigTimed.NoResetSucceedsAtAStandbyThatHasSomeOfThem` | `AStandbyThatHasOneOfThemEndsTheDoubt` |
| `SameConfigTimed.NorIfTheyListenOnWildcards` | `AlsoIfTheyListenOnWildcards` |
| `SameConfigTimed.KnownIssueItTakesANewEndpointFromThatPeer` | `ItTakesNoNewEndpointFromAPeerThatIsPaused` |
| `AddressesTimed.NoResetSucceedsAtANewcomerBecauseARelayToThePeersWildcardIsDown` | `ANewcomerEndsTheDoubtWhileARelayToThePeersWildcardIsDown` |
| `AllAdvertisedTimed.KnownIssueAContainerThatIsMadeAnewIsKeptOutUntilTheRelayIsBack` | `SoIsAContainerThatIsMadeAnew` |
| `AddressesTimed.NoResetSucceedsAtANewcomerBecauseThePeersOtherRelayIsDown` | `ANewcomerEndsTheDoubtWhileThePeersOtherRelayIsDown` |
| `AddressesTimed.NoResetSucceedsBehindOneOfTwoRelaysWithAPutInDoubtBehindTheOther` | `AResetBehindOneOfTwoRelaysEndsTheDoubtBehindTheOther` |
| `AdvertisedRelayTimed.KnownIssueItHidesAReboot` | `NorAReboot` |
| `ProxiedTimed.KnownIssueOneThatHasRebootedIsKeptOut` | `SoIsOneThatHasRebooted` |
| `FloatingAddressesTimed.NoResetSucceedsWhereOneSuchRouteHasMovedWithAPutInDoubt` | `TheDoubtEndsWhereOneSuchRouteHasMoved` |
| `AddressesTimed.ALaneThatRefusedOnceAndAcceptsAgainDoesNotShowThatThePeerIsDead` | `ANewcomerEndsTheDoubtThoughALaneRefusedOnceAndAcceptsAgain` |
| `TakenFirstLaneTimed.AFailedReadDoesNotKeepTheNewcomerOut` | the same name |
| `TakenFirstLaneTimed.StaysRefusedAcrossResetsUntilThePeerHasFailed` | the same name |
| `RebootTimed.KnownIssueAPeerWithOneNewCardAtItsFirstAddressHasFailed` | `APeerWithOneNewCardAtItsFirstAddressHasRestarted` |
| `AddressesTimed.KnownIssueOneThatAdvertisesARelayForThatFallbackIsKeptOut` | `SoHasOneThatAdvertisesARelayForThatFallback` |
| `RebootTimed.KnownIssueAContainerThatIsMadeAnewWithACardMissingIsKeptOut` | `AContainerThatIsMadeAnewWithACardMissingHasRestarted` |
| `AddressesTimed.KnownIssueAPeerWithNoMachineIdThatRebootsWithACardMissingIsKeptOut` | `APeerThatRebootsWithACardMissingAndAPutInDoubtIsTaken` |
| `AddressesTimed.KnownIssueAPeerWithOnlyALaterCardIsKeptOutByWhoeverHasItsFirstAddress` | `APeerWithOnlyALaterCardIsReachedWhoeverHasItsFirstAddress` |
