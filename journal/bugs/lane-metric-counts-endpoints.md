# `stile_lanes` counted endpoints, so one bad peer fired `StilePortDown` on a sound sender

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** A sender had six endpoints to one peer of four, and a lane of that peer was dead. The metric said that six peers had the lane down and three up, and the alert named the sender's own port.

**Cause.** The counts and the medians went over endpoints and origins, though the documents and the alerts speak of peers.

**Fix.** They are grouped by the first lane of the peer's address. A peer counts once in each state that any of its endpoints has, and gives each median one figure. `stile top` still has a row for each endpoint, and its table counts those rows.

**Test.** `Pushback.MetricsCountAPeerOnceHoweverManyEndpointsLeadToIt` in tests/tools/pushback_test.cpp, which fails without the fix. A test in metrics_test.cpp had 512 endpoints of one node count as 512 peers, and now expects one.
