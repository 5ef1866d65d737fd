# With one member of etcd dead and the rest slow, no renewal succeeded

**Status:** fixed. It was caused by [an earlier fix](hung-etcd-follower-gives-away-living-name.md), and never released.

**Found by** independent testing of names in etcd.

**How it showed.** One of three members died, and the others then took 1.2 s for each answer. A living node's name expired, and did not return.

**Cause.** A renewal gave up on each member but the last after a second, and the last was the dead one. Only an answer changed the order, or earned more time.

**Fix.** A request [stays open](connect-fails-while-every-member-answers.md) while the next member is asked.

**Test.** `SlowEtcdTimed.ARenewalWorksThoughTheLastMemberIsDeadAndTheRestAreSlow` in tests/registry/outage_test.cpp, which fails without the fix.
