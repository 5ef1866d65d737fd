# A stall of the disk of etcd's leader gave living nodes' names to second nodes

**Status:** fixed in part: since 0.3 a holder that answers keeps its name, but it cannot be found until its next renewal. What follows describes 0.2.

**Found by** independent testing of names in etcd.

**How it showed.** The leader's disk stalled for 14 s. The other two members went on, and the holders renewed there without a gap. Second agents wanted the same names, and were started again a second after each refusal. When the disk came back, they got 7 or 8 names of 8.

**Cause.** Etcd 3.4.23 lets the deposed leader revoke every lease that it has not seen renewed. Each name is then vacant until its holder's next renewal, and a claim took a vacant name at once.

**Fix.** A holder notes its address and the length of its lease in `NAME holder`, on its [trace](compacted-backup-gives-name-to-ousted-node.md). That outlasts such a stall, and goes when the name is released. A claim that finds the name vacant and that note there
waits for as long as the holder would take to look dead: two renewals and a second. A slow request counts for half a second at most. A node that has one of the holder's sockets does not wait.
A first version waited for two renewals by the clock, and lost one name in 14 runs of three stalls each.

**What is left.** `find` and `connect` give `not_found` until the holder's next renewal, as after any loss of etcd's data. A holder of an earlier release leaves no note, and a claimant of one reads none.
A revoked lease cannot be told from one that ran out, so the wait also falls on whoever follows a crash. With a lease of over five minutes it would be over a minute, so there is none. The disk must then stall for that long.
For the same reason the wait must end: a holder that is kept from etcd for all of it loses the name, as one does that has crashed.

**Cost.** After a crash, a successor that comes once the entry has expired, within a day and on other ports, waits three seconds by default. It used to wait only if it came sooner. If the entry expires while it is asking the holder, it waits for both: five seconds. One more key for each name, and two more requests for a claim.

**Test.** `RevokedLease.LeavesItsHolderTwoRenewalsToReturn` in tests/registry/names_test.cpp, which fails without the fix. The next two guard its limits, and `.KnownIssueOfOverFiveMinutesFreesTheNameAtOnce` is expected to fail.
In 0.3, `NamesKnownIssue.ALeaseThatEtcdRevokes…` in tests/registry shows what is left.
