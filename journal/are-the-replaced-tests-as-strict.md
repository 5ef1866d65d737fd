# Are the replaced tests as strict?

Release 0.3 changed what many tests assert. A model that wrote none of those changes compared them with 0.2.2. **The verdicts are model-labelled:** a language model reached them by reading.
Only the experiment below and the restored tests were run.

**Most are as strict, or stricter, since they now look at memory. Not all were:** [the third reading](#a-third-reading) says what has been mended since.

## Weaker

| What | Before | Now | Verdict |
|---|---|---|---|
| `TurnedRelay.*` | A failed block stopped a signal by another index | They first use the block's key at the new process. Without that the signal lands, unless the address was inserted again | **A wrong answer that 0.2.2 did not give.** It is the price of no peer cancelling another's fences, and is in the README and the changelog |
| The libfabric model | A write was its key's process's | One that never lands is excused if its index may have stood for another, and its key is not known at the fence's process | Weaker by that case. It gains a check on cancellations. The seeds' numbers are the same, but they draw other histories |
| `AHolderThatRenewsLateIsNotOusted…` | A late renewal made a claimant's write fail | A renewal between the claimant's last look and its write succeeds, and the name still goes | Weaker. The name then leads to the claimant, so it costs a claim and no answer |
| Mooncake, with the peer's etcd slow or cut off | Transfers went on | They fail when the lease ends | Weaker in liveness, by design. An etcd that takes 1.4 s is now enough; before, it had to fail too |
| `Timeline.expiring` | No excuse | Four timed rules excuse a reset, and what is behind it | Needed, and bounded by the reset's end and by 2.07 s after a failure, plus queueing on shaped links. It is wider than the promise: a failed get, or work never sent, earns it too. No forgery tests its bound |
| `Timeline.unsure_of_a_death` | 650 ms to meet a replacement | While a lane has a fault, 2 s, or 1.5 s for a reset | Right for the first wait after a death, as promise 7 now says. **Too wide after that:** it also excuses an endpoint that has reported the restart and waits again, which is the failure that prompted it. A lane that refuses counts as silent. Since narrowed as proposed: it ends once the restart has been reported, and that history is rejected again |
| `PutInDoubtTimed.NoResetSucceedsAtTheNewcomer` | A bare reset went back to a peer that had woken | Once a newcomer has answered a reset, that takes the peer's handle or address | Weaker, by design. `ThePeerIsReachedAgain…` test both |
| The Python history's `nothing_fails_without_a_reason` | Any success after a restart had met the new process | Not a reset that began while the old one lived | The old rule was wrong. Recording who answered would make the new one exact |

## As strict

| What | Why |
|---|---|
| `node/identity_test`, `Squatter` | Every scene of version 9 is kept. The impostor must now get no work. Two tests use handles with no owner, so that the name alone must protect them |
| `Standby.TakesOver…`, which was new | It had let a bystander take over. `ThatGetsALane…` keeps its assertions, and `ThatHadItAllAlong…` its scene |
| `names_test`, `restore_test` | Every kind of restore is kept, with the earlier claim renewing first. Scenes silence the holder only where the claim would now be refused, and that refusal has its own test |
| Mooncake's restores and outages | A successor waits out a lease of 4 s where it waited 2 s, or not at all. Every engine outside the tests waits so. The assertions on memory are kept, and more are added |
| Mooncake's dropped and dead senders | They wait for delivery where they slept, and also use a write that is too young to have expired |
| The simulator | In one process *doubt-ends* and *late-write* are unchanged. A replaced one may only read, or end a copy that it had begun. No old weather or limit changed, and no planted bug went |
| Tests of wire versions 4 to 8, and of machine ids | They went with what they tested. Their scenes run with present nodes |

The new `crawl` weather is a weaker witness than the others: it has no check for standstills during the run, and [its rates were raised](writes-that-expire.md) after slower ones failed.

## Does "the put never lands" notice anything?

This was tried before bystanders were kept from succeeding a peer. With the target's check of expiry taken out, all three tests of it on real processes failed, and 27 of the 41 in `ports/identity_test`, each on memory. Of the other 14, one failed in a second run.
So 13 show that the newcomer is taken, and nothing about expiry; presumably the woken peer hears of the reset, or loses the connection, before it reads the put.
Among them are `AndAtOneThatHasThemAll` and `TheDoubtEndsThoughThePeerHasGivenUpManySince`, which took over from two known issues.

## Restored

| Was | Is |
|---|---|
| `NorIsItIfItRenewsWhileAFormerHolderWaits…` | `AHolderThatRenewsLateWhileAClaimantWaitsForItsAnswerKeepsItsName` |
| `ATraceIsRenewed…`, `AClaimIsNotedAsTheLatest…` | `AClaimsRecordIsRenewedAndNotReplaced…`. Nothing had tested that a record outlives its first day |
| `Leases.EndIf…`, which are new | One had failed by asking at the first refusal, which a slow answer can bring early, so making it wait was right. But both then never looked at the lease's end. Now they do |

## The wrong answers of 0.2.2

"Processes" means that the peers are separate processes. Otherwise they are real nodes and sockets in one process; in tests/ports, each has its own network namespace.

| | Case | Test | Processes | Judged by |
|---|---|---|---|---|
| 1 | A lying member | `Squatter.AMemberThatAnswersFirst…`, `NorOnce…`, `NorIsItAsked…` | No | Memory, and what the impostor got |
| 2 | Addresses taken over | `Takeover.*`, `Standby.ThatGetsALane…`; `FloatingBehindNatTimed.*` | The first two | Memory |
| 3 | A cloned machine | `MovedCardTimed.TheDoubtEndsAtAClone…` | No | Memory |
| 4 | A vacated socket | `VacatedSocketTimed.AResetThereEndsTheDoubt` | No | Memory |
| 5 | Two libfabric addresses | `MovedAddress.*`. **Open:** the last shows the signal landing | Yes | Memory |
| 6 | A partition from etcd | `test_a_peer_and_its_sender_that_are_both_cut_off…` | Yes | Memory |
| 7 | An ousted node returns | `test_nor_if_it_is_the_first_to_renew`; `Restores.*` | The first | Memory; etcd's entry |
| 8 | A restored entry | `test_nor_one_that_does_not_know_while_its_successor…` | Yes | Memory |
| 9 | A tensor's mapping | `test_the_mapping_under_another_makers_tensor…`; with PyTorch, outside the gate, `test_a_function_may_put_a_tensor…` | No | The refusal; memory |
| 10 | A dead sender's write | `test_a_dead_senders_write_never_lands…` | Yes | Memory |
| 11 | A registration just after a call | `test_a_registration_that_is_concurrent…`. **Unchanged:** the manual now calls either order valid | Yes | Memory |
| 12 | A standby | `Standby.GetsNothing…`; `SameConfigTimed.ItTakesNoNewEndpoint…` | The first | Memory; its sessions |
| 13 | A late starter | `TakenSecondLaneTimed.ItDoesNotPassForOne…` | No | The lookup's value |
| 14 | A dead peer's first port | `Identity.ANewcomerOnADeadNodesFirstPort…`; `Succession.ANewPod…` | The second | The lookup's value; memory |
| | A private first lane | `PrivateFirstLane.*` and `BystanderTimed.*` in tests/ports | No | Memory, and the lookup's value |

What is left of 7 and 8, and of 1 and 12 to 14 by typed text, stands in [the manual](../docs/internals/identity.md) with its reasons.

## The lock-outs that left the README

| Case | Shown gone by |
|---|---|
| A dropped engine | `test_a_dropped_engines_write_neither_bars…` |
| A peer cut off from etcd for 8 to 10 s | `test_a_first_write_works_though…`. A slow etcd keeps a row |
| A reboot with addresses missing, or a relay dark | `APeerThatRebootsWithACardMissing…`, `AdvertisedRelayTimed.NorAReboot`, `ProxiedTimed.SoIsOneThatHasRebooted` |
| A lane that the peer never had; over 12 lanes | `TheDoubtEndsIfALaneThatIsCutOff…`, `…IfThatPeerHasThirteenLanes`. In both the peer is paused, not dead |
| A successor's dark lane; a floating address | `AllAdvertisedTimed.SoIsAContainer…`, `TheStandbyOfADeadPeerIsTaken` |
| A hang and a restart; only a later card | `APeerThatHangsAndComesBack…`, `APeerWithOnlyALaterCard…` |
| Another machine after a loss of power | `APeerWithOneNewCard…`. The two seconds remain, as a limit |
| A card that has just moved | `MovedCardTimed.NorFromOneThatIsCutOffForASecond` |
| The four of libfabric | `NorForTextThatHasNeverBeenAnswered`, `NorDoesOneThatLeadsToAThirdNode`, `NorDoesAWrongKeyThere`, and on the model alone, `ARelayThatIsDownFailsNoSelection…` |

## A second reading, of later changes

These verdicts are model-labelled too. The mends have not been read again.

| Check | Verdict | What was done |
|---|---|---|
| A forged wait, lengthened from 3 s to 15 after it went uncaught | Rejected. It had been right: `unsure_of_a_death` had come to excuse a step until two seconds after a *later* death | The excuse is for the awaited process alone, and the forgery is three seconds of the target's running time |
| The fabric model's excuse for a cancelled stray write | Needed, and too wide | The write must not have landed. It is still enough that it *may* be misdirected |
| A cancelled transfer's `peer_failed` | Needed, but it counted outages long over, and overlaps twice | Both are mended. No forgery covers it |
| The transfer history's streams were made to reset less often, before it was first committed, so that a sabotaged reset shows | Not approved, since the old rate is not recorded | Nothing |

## A third reading

It is of those mends, by a model that had written none of them. Its own changes have not been read again.

| Check | Verdict | What was done |
|---|---|---|
| `unsure_of_a_death` | Needed, since a silent lane may still lead to the old process. Still wider than that in three ways: a lane that the target refuses counted as silent, a step borrowed the excuses of later ones, and the time before the death was excused | All three are closed. A new forgery makes a step wait one second behind a refusal |
| The forged wait | Its three seconds are the right bound. It cut off the later steps, which hid the borrowing. It also looked only four seconds ahead for the target's absences, so a long death could have hidden it | It counts the target's running time exactly. It still cuts, since the reset that followed could not have come first |
| The fabric model | Weaker than 0.2.2's: it excused real blocks, and the cancelling of any write that might be misdirected | Both excuses are gone, [with their cause](whose-key-it-is.md#asking-the-fences-process). Only a write whose key is nobody's may be passed by another index. `TurnedRelay.*` have 0.2.2's scenes again |
| A transfer's `peer_failed` | 0.2.2 had no transfers, so its rule for operations is the measure. An outage of the sender and one of its target still counted twice. A stream was excused by its sender's own stop, which that rule forbids | Both are mended. Three forgeries cover a cancelled transfer: an outage long over, two that overlap, and the sender's stop |
| The transfer history's rate of resets | Approved. It replaced nothing of 0.2.2's, and hides no failure that fifty times the rate shows: a short run at one in 20 kept every rule, with 269 resets and 1,010 cancelled notifications. At one in 1,000 those were 87 and 87 | A full run now fails unless some reset cancels a notification |

Eight recorded histories, four of them under ASan, were judged before and after the narrowing. In none did a wait for a replacement come within 200 ms of its limit, and the counts at lower limits did not change.
A full run of the transfer history kept its timed rules too. The gate's short run does not judge those.

Two things stay wider than the promises. `Timeline.expiring` is as described above. And a cancelled transfer or a stream may blame 1.5 s of silence anywhere in its last four seconds, where an operation needs 1.65 s of its last two.

**The 15 scenes** now all [run on separate processes](../docs/internals/testing.md#scenes-that-must-lose-no-data), and are judged by memory. With the target's check of expiry taken out, both new scenes of a paused peer fail on memory.
At first their put was no longer in any socket when the peer woke: the origin had reset the connections as it failed. That may be why 13 older tests did not notice. The new ones cut the peer off first.
