# While etcd hung, `Registry::connect` overran its timeout by two seconds for each member

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** With three paused members and a timeout of 1 s, it returned after 6 s.

**Cause.** Each member was given the whole of a request's timeout, and the deadline was looked at only between
tries.

**Fix.** `wait_for` and `connect` pass one limit down to every request and to the question put to the node.
Members share the time that is left, so a single try still gets past one that hangs.

**Cost.** Each member was given up after its share, which took [another fix](connect-fails-while-every-member-answers.md).

**Test.** `HungEtcdTimed.AWaitOverrunsItsTimeoutByTwoSecondsHoweverManyMembersThereAre` in tests/registry,
which fails without the fix.
