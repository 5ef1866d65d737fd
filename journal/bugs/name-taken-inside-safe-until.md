# A holder that woke just as its name was being taken was told that the name was safe

**Status:** fixed. It was never released.

**Found by** independent testing of the operator's tools.

**How it showed.** A Mooncake peer was stopped, and woken as its successor was about to write the name. Writes that began after the successor had the name
gave 0 and landed in the old process, for up to 2 s, though etcd answered everybody.

**Cause.** A claimant finds the lease unrenewed, and then writes on condition of the key's revision. A renewal in between does not change that. So the write
succeeded, while the holder had just been given a new `safe_until`.

**Fix.** A holder whose renewal ends after its name has ceased to be safe writes its entry again, before it calls the name safe. Only such a holder can have been
found dead. One of the two writes then fails, and if it is the claimant's, that one looks again and finds the holder alive. Claimants of earlier releases are stopped in the same way.

**Cost.** One write to etcd after a pause or an outage of two renewals. While etcd refuses writes, as at its quota, such a claim's status is `system`.
Three tests took an unchanged revision to show that an entry had never been lost. They now compare its lease, and `Names.ARenewalInTimeWritesNothing` has the revision.

**Test.** `Names.AHolderThatRenewsLateIsNotOustedOnAnEarlierVerdictOnceItIsSafe` in tests/registry/names_test.cpp, which fails without the fix.
`.NorIsItIfItRenewsWhileAFormerHolderWaitsForItsAnswer` has the longest such gap, the two seconds for which a node that has had the name waits for the holder's lanes.
