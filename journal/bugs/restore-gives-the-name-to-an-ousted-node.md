# After etcd was restored, a node that had lost its name took it back from its living successor

**Status:** fixed in part: a node that has not seen its successor can still keep the name if one of the two is of an earlier release, or their clocks are far apart and etcd did not tell the second of the first.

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

Clocks may be wrong. So the time of a name's latest claim stays in etcd for a day, and the next claimant notes it beside its own. Either of the two then knows which came later, whatever their times say. With sound clocks this changes nothing.

**What is left.** The clocks still decide if the successor never saw that key: it claimed in an etcd that had lost it, or over a day later, or after a third node. If the first one's clock was ahead by more than the time between the two claims, the name goes
to it. In the first case nothing else can decide: each claimed a vacant name in a history that had no trace of the other, so both see the same whichever came first. The other two could be narrowed by keeping more keys for longer.
An earlier release notes no time and reads none, so whichever writes first keeps the name. If it is the first node, its entry is like that of a successor of that release, which must be left alone; if the second, it never writes over a living node. So it [may be](compacted-backup-gives-name-to-ousted-node.md) if etcd's history has been compacted, and the second has been out of touch for a day.
And a predecessor that writes first has the name until the successor's next renewal, and calls it safe for up to two more: see [what that means for Mooncake](mooncake-first-write-after-restore-lands-in-ousted-process.md).

**Cost.** When a successor stops, the node that it had ousted gets the name back up to a lease's time later, not at once. A second key for each name, one more request for each write of an entry, and one
for each look at another's. A third key, with a lease of its own, stays for a day after each name's last claim, and makes a claim take three or four more requests. Earlier releases pass over both.

**Test.** `RestoredBackup.ANodeThatHadLostItsNameLeavesItToItsSuccessor`, `.APredecessorGivesWayThoughItsClockWasFarAhead`, and all of `SleepingPredecessor.GivesWay*` but `WhateverTheClocksSay`, in tests/registry, which fail without the fix. The rest of that suite guards its limits, and
`.KnownIssueKeepsTheNameAfterARestoreIfItsClockWasFarAhead` shows what is left, as an expected failure.
