# A node that was short of descriptors never reached a peer that was over 125 ms away

**Status:** fixed. It came with [the budget of descriptors](stuck-endpoints-take-all-descriptors.md), and was never released.

**Found by** independent testing of that budget.

**How it showed.** With 1,024 descriptors, 150 endpoints, a round trip of 200 ms and no fault, every endpoint got `peer_failed`, and so did every reset.

**Cause.** On a ration, lanes take turns, and a dial that had not said hello after 250 ms was hung up. That takes two round trips. It is the mistake of [k23](k23-long-lane-never-replaced.md) again.

**Fix.** TCP's connecting earns another turn, no turn is shorter than its lane's round trip, and a peer that has never been met gets 375 ms to connect in. All 150 are now served, at 200 ms and at 300.
A lane that has never been used, to a peer that has been met, must still connect in 250 ms: see [what else turns miss](rationed-lanes-miss-a-short-outage.md).

**Cost.** On a ration, each dead lane of a new peer takes 125 ms longer to pass over.

**Test.** `LongLane.IsReachedOnARation` and `LongLane.AFallbackIsReachedOnARationBesideAShortFabric` in tests/protocol/recovery_test.cpp, which fail without the fix. The simulator sets no ration.
