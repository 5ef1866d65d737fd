# An endpoint whose hang-up is lost keeps its connections and its memory at the target for five to six minutes

**Status:** open.

**Found by** measuring [the bounds](../../docs/security.md#bounds), which say that the memory of an endpoint that has gone is freed within a minute.

**How it showed.** Between two network namespaces, such an endpoint's connections went after 313 s, and its memory after 356 s.

**Cause.** An idle endpoint sends nothing, so one whose hang-up was lost looks like it. Only TCP's keepalive tells them apart, and on a fabric lane that first asks after five minutes.
The session's own 40 to 50 s begin when its last connection has ended. Until then it does not count towards the 512 MiB for endpoints that have gone.

**What was tried.** On the fallback the target asks after 5 s, which [took care of most such sockets](../bugs-found.md). That has not been tried on the fabric: to meet the bound, every idle connection
would carry a packet each way every few seconds, and idle lanes are meant to be silent. Asking sooner only where a session holds much has not been tried either.

The two promises cannot both hold as they are written. An origin may lose power at any moment of its silence, and nothing then arrives. To free its memory within a minute, the target must ask, or hang up, every 20 s at most,
but an idle connection is to be silent for five minutes.

**Test.** `LostHangUp.KnownIssueLeavesTheTargetHoldingAFabricLane` in tests/faults/failover_test.cpp is expected to fail. It waits the 20 s that the bound leaves for the connections. Its neighbour covers the fallback.
