# While one follower of etcd hung, a second node could take a living node's name

**Status:** fixed. A member that is slow, and does not hang, took [another fix](one-slow-member-loses-living-names.md).

**Found by** independent testing of the operator's tools.

**How it showed.** Agents renewed through a follower, which was stopped for 5 s. Second nodes that could not reach them took 12 names of 12 with a lease of 8 s, and 3 of 150 with the default.

**Cause.** A renewal [moved on from a hung member](one-hung-etcd-member-expires-short-lease.md) in time for the lease not to expire, but not before it had been seen to miss two renewals.

**Fix.** The members now share one and a half times what is left until then. So with three of them, a hung one uses up half of it.

**Cost.** With the default lease and three members, a claim's requests leave a member after 1 s, not 2. If all are slower than that, [they are given longer](slow-etcd-expires-living-name.md) from the second request on.

**Test.** `OutageOfOneMemberTimed.AHolderNeverLooksDeadWhileItWaitsForAMemberThatHangs` in tests/registry/outage_test.cpp, which fails without the fix.
