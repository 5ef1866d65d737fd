# One slow member of etcd, beside two sound ones, cost living nodes their names

**Status:** fixed. It was caused by [an earlier fix](slow-etcd-expires-living-name.md), and never released.

**Found by** independent testing of names in etcd.

**How it showed.** One member grew slow by steps, up to 1.5 s an answer. A name with a lease of 5 s kept expiring, and one with the default lease was taken by a node that could not reach its holder.

**Cause.** A member was given twice as long as its last answer took, so it was never left.

**Fix.** After a renewal's request that was slow enough to earn more time, the next goes to the next member, which gets that time. If a member has failed in the last five seconds it stays, since the next may be that one.

**Cost.** If one member hangs and the rest are slow, a renewal waits for the hung one every five seconds.

**Test.** `SlowEtcdTimed.ARenewalLeavesAMemberThatAloneIsSlow` in tests/registry/outage_test.cpp, which fails without the fix.
