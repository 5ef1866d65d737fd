# `connect` with no timeout fails though every member of etcd answers in time

**Status:** open.

**Found by** independent testing of names in etcd.

**How it showed.** Three members each took 0.8 s. `stile show NAME` failed, as did `connect` with its default timeout of zero.

**Cause.** So as [not to overrun its timeout](connect-overruns-when-etcd-hangs.md), it shares two seconds among the members, and gives up on each in turn.

**What is left.** All of it. The cure is to keep one member's request open while the next is asked, which has not been tried. A timeout of two seconds for each member avoids it.

**Test.** `SlowEtcd.KnownIssueASingleTryFailsThoughEveryMemberAnswersInTime` in tests/registry/outage_test.cpp is expected to fail.
