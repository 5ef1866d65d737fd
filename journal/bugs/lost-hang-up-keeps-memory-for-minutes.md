# An endpoint whose hang-up is lost keeps its connections and its memory at the target for five to six minutes

**Status:** fixed in part: the minute holds wherever a session has buffers or unfinished work. An endpoint that was idle, and left no more than an idle peer costs, still stays for six.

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

The two promises cannot both hold as they are written. An origin may lose power at any moment of its silence, and nothing then arrives. To free its memory within a minute, the target must ask, or hang up, every 20 s at most,
but an idle connection is to be silent for five minutes.

**Fix.** The target asks sooner only where there is something to free. A second after its last bytes, a connection looks whether the session has held operations, half a frame, replies or over 4 KiB of results,
and whether its own socket has bytes undelivered. If so, all the session's connections send keepalives after 5 s, and each is ended once TCP has left three questions unanswered and been silent for 8 s. With the session's 40 to 50 s that is under a minute.

Keepalives alone would not do: the kernel sends none while it has bytes to deliver, and tries those for a quarter of an hour. `TCP_USER_TIMEOUT` also ends the connection of an origin that is stopped and does not read. So the target reads `TCP_INFO` itself.
An origin whose window had long been shut is found later, since the kernel probes that at up to two minutes. That was reasoned, and not run.

**Cost.** Between two network namespaces, with two connections:

| | Left nothing | Left 2,000 fetched values |
|---|---|---|
| TCP segments at the target in 30 idle seconds, both ways | 0 | 24 |
| The origin is cut off, and the target's connections end | as before | after 8 to 9 s |

That is 0.4 segments a second for each watched connection, and a turn or two of its task every few seconds. If all of 511 peers left that much on three lanes, a target would see some 600 a second.
A watched endpoint that is cut off for 8 s has to dial again.

**Test.** `VanishedOrigin.IsLetGo…` in tests/ports/vanished_origin_test.cpp: in mid-put, with replies on their way, and with results kept. All three fail without the fix. For what is left, `LostHangUp.KnownIssueLeavesTheTargetHoldingAFabricLane` in tests/faults/failover_test.cpp is expected to fail. It waits the 20 s that the bound leaves for the connections. Its neighbour covers the fallback.
