# Every change of any route made each node read all routes again

**Status:** fixed.

**Found by** an independent model that tested public reports.

**How it showed.** On a host with 4,096 routes, one of which changed 50 times a second, an idle node took 38 to 46% of a core.

**Cause.** The thread that keeps the ports read the whole host again at each netlink message.

**Fix.** After a look, a change of routes alone waits for twenty times that look's CPU time, and at most a second. A change of a link, an address or a rule is still seen at once. To filter routes by card was not chosen: a route of any card can take a peer's traffic away from a lane.

**Test.** bindings/python/tests/route_changes_timed_test.py.
