# After etcd's leader had hung, a claimant took the name of a living holder

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** A claimant could not reach the holder, and etcd's leader was stopped for 3.7 s. The holder went on renewing at the new leader. Yet 15 claimants of 54 took its name, before its `safe_until`.

**Cause.** A member that takes itself for the leader tells a lease's age from its own memory. The claimant believed one such answer, and its write then went to the new leader.

**Fix.** That a lease is unrenewed is believed only if reads through a quorum, before and after, show the same term as the answer does. Otherwise the age is asked for again.

**Cost.** Three more requests when a dead node's name is taken.

**Test.** `Names.ADeposedLeaderOfEtcdIsNotBelievedThatALeaseIsUnrenewed` in tests/registry/names_test.cpp, which fails without the fix. A relay forges the stale answers.
