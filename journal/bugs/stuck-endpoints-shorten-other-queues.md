# Eight stuck endpoints cut every other endpoint's queue to 512 operations

**Status:** fixed.

**Found by** an independent model that compared the promises with those of 0.2.2. Promise 5 had been given an exception for it.

**How it showed.** With eight full queues toward peers that did not answer, or did not take their notifications, a healthy endpoint got `try_again` at 512 outstanding operations, and not at `queue_depth`.

**Cause.** All endpoints borrowed from [one budget](../descriptors-and-queues.md#queues), first come, first served. Those that never repay end up with all of it.

**Fix.** The budget refuses an endpoint only once its own work is a second late. One that is stuck gets what the others leave. One that moves but is behind shares the budget with those like it, so an overload toward live peers stays bounded too.
What stuck endpoints hold counts against neither a prompt endpoint nor one that is behind. One that was behind already goes on counting as such for the second that shows it to be stuck.

**Options.**

| | |
|---|---|
| A fixed bound for the node, with a reserve, or with fair shares | Not possible. Issue takes less than a round trip, so among any number of new endpoints that are being filled, each may be the only healthy one. All must be given their depth |
| No budget | Each of 511 overloaded peers would hold 20 MiB again |
| Trust only endpoints that have just completed something | A cold or idle one would be refused for its first round trip |
| A threshold of 100 ms | A tighter bound, but a failover or a far peer's first contact would count as stuck |

**Cost.** The bound is no longer a constant. It is twice the budget, and what the program issues to endpoints before their work is found late, each up to its depth. A program that floods 64 dead peers within a second queues all that it issues, until they fail a second later.

**Test.** `AnOverloadedNode.LeavesAHealthyEndpointItsWholeQueue` in tests/node/queue_budget_test.cpp, which fails without the fix.
Its neighbour asserted the old bound for endpoints in their first second, which is the bug. It now asserts the same figures for endpoints that have stood still, and under sanitizers too.
