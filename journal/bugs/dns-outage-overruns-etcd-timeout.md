# While the name server was silent, `resolve` and requests to etcd took the resolver's whole time

**Status:** fixed; for etcd, from libcurl 7.87.

**Found by** independent testing of names in etcd.

**How it showed.** The registry's `connect` with a timeout of 1 s took 10 s, and so did `Node::resolve` of a host's name.
`Node::connect` takes only numbers, and never waited.

**Cause.** `getaddrinfo` cannot be interrupted. `resolve` called it itself, and libcurl waited for the thread that was in it.

**Fix.** `CURLOPT_QUICK_EXIT` leaves that thread to end by itself. `resolve` now looks a name up on a thread too (`HostLookups`),
and waits 2 s for it. A bare limit would fail every lookup on a machine whose first name server is down, or whose only one is slow.
So that thread moves on to the next server after 1 s, and an answer that is late is kept for the next call.

**Cost.** During such an outage each request to etcd, and each name, leaves a thread behind for as long as the resolver takes.
A lookup that takes over 2 s now fails the calls that it outlasts, and so every `stile show`. A silent server is asked five times as often.

**Test.** `SilentResolver.DoesNotHoldARequestBeyondItsTimeout` and `SilentResolverTimed.FailsResolveInTwoSecondsAndItsLateAnswerServesTheNextCall`
in tests/registry, which fail without the fix.
