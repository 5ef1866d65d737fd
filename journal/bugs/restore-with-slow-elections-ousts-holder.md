# With slow elections or many leases, a restore of etcd made living nodes yield to their dead predecessors

**Status:** fixed. It was never released.

**Found by** independent testing of the operator's tools.

**How it showed.** Etcd had an election timeout of 2 s or more, or some 2,000 leases, and was restored from a backup. Living agents were without their names for 23 s, and a node that had been ousted long before could take one for good.

**Cause.** A holder took another entry's node for alive if its lease still looked fresh after two renewals and two seconds. But a start of etcd adds the election timeout to every lease, and more if it has many.

**Fix.** The lease's end must also have been seen to move.

**Test.** `SlowElections.DoNotMakeARestoredPredecessorPassForASuccessor` in tests/registry/names_test.cpp, which fails without the fix.
