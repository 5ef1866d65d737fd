# While every member of etcd was slow, a living node's name expired

**Status:** fixed. It was caused by [an earlier fix](hung-etcd-follower-gives-away-living-name.md), and never released. This fix [left out slower members](slow-etcd-still-expires-a-living-name.md), and [kept to a single slow one](one-slow-member-loses-living-names.md).

**Found by** independent testing of names in etcd.

**How it showed.** With three members that each answered in 1.1 s, an agent's name was missing over half of the time.

**Cause.** Each request of a renewal left the first two members after a second, and so took 3.1 s. A late renewal writes the entry again, which had grown from four requests to five. Together they outlasted the lease.

**Fix.** A member is given at least twice as long as the last answer took, within the timeout. An entry that is written again under the same lease does not note its time again.

**Cost.** A member that hangs just after an answer of over half a second is left later, after at most the timeout.

**Test.** `SlowEtcdTimed.ANameOutlastsMembersThatAreAllSlow` in tests/registry/outage_test.cpp, which fails without the fix.
