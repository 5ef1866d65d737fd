# The later claim to a name wins

**Problem.** `tenure.cpp` had grown from 133 lines to 670, a rule for each bug, and two wrong answers were left. After etcd was restored or emptied, a replaced node could take its name back
for good, and `connect` reached it by its old entry. The code tried to *infer* which of two claims came later: from revisions, the nodes' wall clocks, lists of predecessors, a lease that
showed whether etcd had lost data, and who had whose ports.

| Option | Why not, or why |
|---|---|
| Order by etcd's revisions, or a counter in etcd | Both go back with a restore |
| Order by the nodes' clocks | One machine that is ahead beats all its successors |
| **Order by etcd's clock, raised above the highest so far** | Chosen. It is one clock, it outlasts the data, and the gateway sends it in `Date` with every answer. It fails only if the clock goes back *and* the data is lost |
| `connect` believes etcd | A backup brings back a replaced node's entry |
| **`connect` asks the holder, which is unsure for two renewals after any lapse** | Chosen. A restore is an outage, so the predecessor has a lapse, and the successor has that long to write |
| An ousted node retakes a vacant name by itself | That is a new claim, so after a loss of data it would beat a successor that is briefly cut off. Now the program must claim again |

A claimant still needs two witnesses before it takes a name ([why](names-in-etcd.md)), but no order depends on that verdict any more. So the short cut for "I have its ports" went, with its guesses about
machines and relays. A restart on the same ports now waits about 3 s.

**Smaller choices.**

- The generation is in a second key, so an entry's value is still just the address. That key outlasts the entry by a day: it ousts a predecessor that wakes after its successor has crashed, and tells a
  claimant to wait for a holder whose lease etcd has revoked.
- The prefix's highest generation is raised by a nested transaction. A compare-and-swap on that one key would make thousands of simultaneous claims retry against each other.
- A claimant revokes its predecessor's lease, so a renewal that works is news enough. A sure holder reads its entry at every fifth renewal, not at each.
  With a leased name it is every second one, since its successor allows for no more.

**Load on etcd.** 511 idle names at the default lease, with etcd 3.4 on two cores that compilers shared. The two versions ran alternately.

| | Requests a second | Etcd's cores |
|---|---|---|
| A read at each renewal (0.2.2) | 1,013; 990; 1,013 | 0.91; 0.75; 0.89 |
| At every fifth | 613; 611; 613 | 0.84; 0.70; 0.63 |

So 40% fewer requests saved only about 15% of the time: the renewal, which the gateway makes as a stream, is the dear one. **4,096 names are not yet shown to fit.** With a lease of 30 s all were
claimed, but a listing then timed out after 2 s, on a machine whose load was 58. That wants a quiet run. If it stands, renew less often, or all of a host's leases on one stream.

**Wrong guesses.**

- The holder's two times were first atomics in a plain region. TSan showed that a get copies them with `memcpy`. Each change is now new memory under the same key, as the directory's is.
- An expired name first went to any claimant after three seconds, as in 0.2, even if its holder answered. Now that ousting is final, that let a copied configuration end a working node's claim
  for good. The claimant asks the last holder too. The price: a node that answers but never reaches etcd again must be stopped before it can be replaced.
- A lapse was first counted between renewals. An unsure holder makes two requests for each, so a slow etcd would have kept it unsure at two thirds of the delay. It is counted between answers.
  A holder whose every answer takes a whole interval still is never sure: a restore could fit between two of them.

## Tests that were replaced

| Was | Is |
|---|---|
| `SleepingPredecessor.GivesWay…`, `PredecessorOfOneThatSleptForADay.*`, `RestoredBackup.APredecessorGivesWay…`, `…SoItDoesIfOthers…`, `…LeavesItToItsSuccessor…`, `…OnlyGlimpsed…`, `…ASuccessorFromAnEmptiedEtcd…`, `…ThatHasWoken…`, and their `KnownIssue…` | `Restores.TheLaterClaimWins…` and `…TheLaterByEtcdsClockWins`. No node's clock is read, so they falsify etcd's |
| `RestoredBackup.ANodeTakesItsNameBack…`, `RestoredPredecessor.*`, `SlowElections.*` | `Restores.ANodeHasItsNameBackFromADeadPredecessorAtItsFirstRenewal`, `…ThoughItWasMadeInAnEmptiedEtcd`, `…AfterEachOfSeveral` |
| `RestoredBackup.ANameDoesNotLeadToALivingNode…`, `…NorToOneThatKnows…`, `…ANodeKnowsItsOwnEntry…`, `Names.ANameThatItsNodeClaimsAgain…`, `Names.ListeningOnTheSocket…` | The same scenes |
| `AnOustedNode…`, `…KeepsTheNameThatItHasKnowinglyTakenBack…`, `…KeepsANameThatItFoundVacant…`, `…HasSeenItsSuccessorLive…`, `…SaysSoAndWaitsForItsTurn` | `…MustClaimAfresh`, `…SaysSoAndNeverTakesTheNameBack`. The behaviour has changed |
| `…HasItsPredecessorsPortTakesItsNameAtOnce`, `…WhoHasItsHoldersPorts…` | `…AfterTwoMissedRenewals`, `…KeepsNeitherItsOwnNodeWaiting…`. The behaviour has changed |
| `…IsNotOustedOnAnEarlierVerdict…`, `NorIsItIfItRenews…`, `ANameIsSafeForTwoRenewals…` | `AHolderThatRenewsJustAsAClaimantWrites…`, `Restores.NorToOneThatHasYetToHearOfThat`. There is no `safe_until` |
| `KnownIssueOfOverFiveMinutes…`, `AnEntryWithTheSameText…` | `OfAnHourLeavesItsHolderTimeToReturnToo`, `ASuccessorsEntryWithTheSameText…` |
| `RevokedLease.LeavesItsHolderTwoRenewals…`, `…FreesTheNameAfterThose` | The same with a silent holder, and `…LeavesTheNameWithAHolderThatAnswers` |
| `TracesDoNotPileUp…` | `LeasesOfADayDoNotPileUp…` |
| `ATraceIsRenewed…`, `AClaimIsNotedAsTheLatest…` | `AClaimsRecordIsRenewed…` |
| `…OfAnEarlierRelease…` | Gone, with what they tested |
