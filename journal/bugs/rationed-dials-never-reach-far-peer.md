# A node that was short of descriptors never reached a peer that was over 125 ms away

**Status:** fixed in part: beyond 250 ms a first contact still fails. It came with [the budget of descriptors](stuck-endpoints-take-all-descriptors.md).

**Found by** independent testing of that budget.

**How it showed.** With 1,024 descriptors, 150 endpoints, a round trip of 200 ms and no fault, every endpoint got `peer_failed`, and so did every reset.

**Cause.** On a ration, lanes take turns, and a dial that had not said hello after 250 ms was hung up. That takes two round trips. It is the mistake of [k23](k23-long-lane-never-replaced.md) again.

**Fix.** TCP's connecting earns another turn, and no turn is shorter than its lane's round trip. All 150 are now served at 200 ms.

**What is left.** A lane that has never been measured must connect in 250 ms. At 300 ms each endpoint fails once, and is served after its reset, since a peer that was given up unmet gets 375 ms.
Giving that from the start [made other first contacts fail](longer-first-turns-miss-the-only-lane.md). So long a fallback beside a short fabric is never reached on a ration.

**Test.** `LongLane.IsReachedOnARation` and `LongLane.AFallbackIsReachedOnARationBesideAShortFabric` in tests/protocol/recovery_test.cpp, which fail without the fix.
`LongLane.KnownIssueAFirstContactOnARationFailsBeyondAQuarterOfASecond` shows what is left. The simulator sets no ration.
