# `connect` with no timeout failed though every member of etcd answered in time

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** Three members each took 0.8 s. `stile show NAME` failed, as did `connect` with its default timeout of zero.

**Cause.** So as [not to overrun its timeout](connect-overruns-when-etcd-hangs.md), it shared two seconds among the members, and gave up on each in turn.

**Fix.** The next member is asked at the same time as before, but the last one's request stays open until its timeout. The first answer counts.

**Cost.** While members are slow or hang, a call may have a connection open to each, and looks at them in turns of 2 ms.

**Test.** `SlowEtcdTimed.ASingleTryWorksIfEveryMemberAnswersInTime` in tests/registry/outage_test.cpp, which fails without the fix.
