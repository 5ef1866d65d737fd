# An endpoint whose hang-up is lost keeps its connections and its memory at the target for five to six minutes

**Status:** open.

**Found by** measuring [the bounds](../../docs/internals/security-design.md#bounds), which say that the memory of an endpoint that has gone is freed within a minute.

**How it showed.** Between two network namespaces, such an endpoint's connections went after 313 s, and its memory after 356 s.

**Cause.** An idle endpoint sends nothing, so one whose hang-up was lost looks like it. Only TCP's keepalive tells them apart, and on a fabric lane that first asks after five minutes.
The session's own 40 to 50 s begin when its last connection has ended. Until then it does not count towards the 512 MiB for endpoints that have gone.

**What was tried.** On the fallback the target asks after 5 s, which [took care of most such sockets](../bugs-found.md). The same was tried on the fabric, by overriding the target's
socket options so that it asks after 5 s and then every second. One idle endpoint of three connections, between two network namespaces:

| | As it is | Asking after 5 s |
|---|---|---|
| TCP segments at the target in 30 idle seconds | 0 | 36 |
| The origin is cut off, and the target's connections end | not within 80 s | after 12 s |
| The first add after an outage of 20 s, or of 80 s | works | works |

With the session's 40 to 50 s that is about the minute, and the idle endpoint survived. But it is no longer silent: with 511 peers a target would see some 600 segments a second. That trades one promise for another, so it was not kept.
Asking sooner only where a session holds much has not been tried. It would leave the others as they are, and end the silence of those.

The two promises cannot both hold as they are written. An origin may lose power at any moment of its silence, and nothing then arrives. To free its memory within a minute, the target must ask, or hang up, every 20 s at most,
but an idle connection is to be silent for five minutes.

**Test.** `LostHangUp.KnownIssueLeavesTheTargetHoldingAFabricLane` in tests/faults/failover_test.cpp is expected to fail. It waits the 20 s that the bound leaves for the connections. Its neighbour covers the fallback.
