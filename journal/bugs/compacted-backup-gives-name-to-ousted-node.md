# With a backup that had been compacted, a paused predecessor kept the name after a restore

**Status:** fixed in 0.3, where [the later claim wins](../the-later-claim-wins.md). What follows describes 0.2.

**Found by** independent testing of names in etcd.

**How it showed.** A holder was paused, etcd ran empty, and a successor claimed the name. A compacted backup was restored, and the first went on. The successor was refused for good.

**Cause.** The successor [looks for its own entry in etcd's history](restore-gives-the-name-to-an-ousted-node.md), and took no answer to mean that it was there.

**Fix.** Once a holder has seen its entry, it leaves a *trace*: a lease of a day, which no claimant revokes and no compaction removes. It renews that hourly. If the history does not say, an etcd that lacks the trace before
its time has lost data. If etcd does not answer that either, the next renewal asks again. A first fix went by the clocks, and [ousted living holders](one-wrong-clock-ousts-the-holder.md).

After 22 to 24 hours without a renewal the trace may have run out by itself, and etcd may have failed before there was one. The node then reads which claim etcd has as the name's latest. If that is one which it had followed, only a backup can have brought it back.

**What is left.** The successor has no trace to go by, and either did not learn of the first claim, as in an emptied etcd, or the backup lacks that key. It then sees a living holder with an earlier time, and no sign of its own claim. It sees the same if etcd has lost nothing, its name expired,
and a new node whose clock is behind took that; or the predecessor woke and found it vacant. Those holders must be left alone. Only a mark that never expires could tell the two apart, and one would pile up with every crash.

**Cost.** One more request for a claim, and for its release, and two an hour. A holder that is killed leaves that lease in etcd for a day, or longer if etcd has elections.

**Test.** `SleepingPredecessor.GivesWayThoughTheBackupHasBeenCompacted` and `.GivesWayThoughTheCompactedBackupLacksItsLease` in tests/registry/names_test.cpp fail without the fix.
So does `PredecessorOfOneThatSleptForADay.GivesWayThoughTheBackupHasBeenCompacted`, and `.KnownIssueKeepsTheNameIfEtcdHadAlsoRunEmpty` is expected to fail.
