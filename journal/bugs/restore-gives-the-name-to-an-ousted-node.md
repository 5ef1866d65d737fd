# After etcd was restored, a node that had lost its name took it back from its living successor

**Status:** fixed in 0.3, where [the later claim wins](../the-later-claim-wins.md). What follows describes 0.2.

**Found by** independent testing of names in etcd.

**How it showed.** A holder was paused, a successor took its name, and the first went on and logged that. Etcd was restored from an
earlier backup. The first wrote its entry again, and the successor was refused for good.

**Cause.** An entry with one of a node's old leases was taken for its own, even after it had seen a successor. If etcd came back
empty, the two raced for the name.

**Fix.** A node that has seen a successor lets ten chances to write go by, which is a lease's time, or five if it has not yet seen that one renew. It revokes its own old entry, so
the successor finds the name vacant at its next renewal.

One that was paused or cut off until the restore has not [seen the successor](restore-gives-name-to-node-ousted-in-empty-etcd.md). It finds its own entry, or none, as after any
outage of etcd, and goes on. So each claim notes its time by the wall clock, in a key beside its entry. That time is also later than the claim of every holder that it had seen, so a node that
knowingly takes a name back counts as the later one. A node that finds an earlier claim in its place writes over it at once, if etcd has lost its own entry: the other's revision is no higher, or
etcd's history does not have that entry. While etcd loses nothing, the clocks decide nothing. Nor can two nodes take turns, since the winner's new entry is in the history.

Clocks may be wrong. So the time of a name's latest claim stays in etcd, with those of the eight before it, until a day after its node was last heard from. The next claimant remembers them, and notes beside its own those that would pass for later.
Either of the two then knows which came later, whatever their times say. With sound clocks this changes nothing.

A node of 0.2.0 or before notes no time. But a successor that found its entry, and took the name from it, knows its lease, and counts that as an earlier claim. Agents of the two releases showed that: the older one used to keep the name, and now loses it at once.

**What is left.**

| Case | Why it stays |
|---|---|
| The first one's clock was ahead by more than the time between the claims, and the successor claimed in an etcd that had lost that key | Each claimed a vacant name in a history that had no trace of the other, so both see the same whichever came first |
| The same clock, and the first had been out of touch for a day, or there were eight claims in between (or one by 0.2.1, which keeps only the last) | The key used to last a day from the claim, and tell of one claim. That was widened as above, and these limits are what remains. Without any, etcd would keep every claim of every name for good, and a full etcd takes no claims |
| The first is of 0.2.0 or before, and its entry had expired before the successor came | That release leaves nothing behind an expired entry. So the successor sees a living holder with no time and an unknown lease, just as if a new node of that release had claimed the name after the restore. That one must be left alone |
| The successor is of 0.2.0 or before | It never writes over a living node, and cannot be changed. The first finds its own entry or none, as after any outage, and must go on |
| Etcd's history has been compacted, and the successor has been out of touch for a day | See [there](compacted-backup-gives-name-to-ousted-node.md) |

And a predecessor that writes first has the name until the successor's next renewal, and calls it safe for up to two more: see [what that means for Mooncake](mooncake-first-write-after-restore-lands-in-ousted-process.md).

**Cost.** When a successor stops, the node that it had ousted gets the name back up to a lease's time later, not at once. A second key for each name, one more request for each write of an entry, and one
for each look at another's. A third key, with a lease of its own, stays for a day after each name's last holder, and makes a claim take three or four more requests. A name that has been claimed before has a fourth, of up to 135 bytes. Earlier releases pass over them.

**Test.** `RestoredBackup.ANodeThatHadLostItsNameLeavesItToItsSuccessor`, `.APredecessorGivesWayThoughItsClockWasFarAhead`, `.SoItDoesIfOthersHadTheNameInBetween`, `.APredecessorOfAnEarlierReleaseGivesWayToASuccessorThatMetItsLease`, `Names.AClaimIsNotedAsTheLatestForAsLongAsItsNodeHoldsTheName`, and all of `SleepingPredecessor.GivesWay*` but `WhateverTheClocksSay`, in tests/registry, which fail without the fix. The rest of that suite guards its limits, and
`.KnownIssueKeepsTheNameAfterARestoreIfItsClockWasFarAhead` and `.KnownIssueOfAnEarlierReleaseKeepsTheNameIfItsEntryHadExpired` show what is left, as expected failures.
