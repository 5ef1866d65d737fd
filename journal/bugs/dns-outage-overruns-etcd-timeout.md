# While the name server was silent, a request to etcd took the resolver's whole time

**Status:** fixed in part: etcd's requests keep their time, from libcurl 7.87. `Node::resolve` of a host's
name still waits for the system's resolver.

**Found by** independent testing of names in etcd.

**How it showed.** `connect` with a timeout of 1 s took 10 s.

**Cause.** When its time ran out, libcurl waited for the thread that was in `getaddrinfo`.

**Fix.** `CURLOPT_QUICK_EXIT` leaves that thread to end by itself. `Node::resolve` of a host's name is as it
was: a limit there would fail every lookup on a machine whose first name server is down, where it now succeeds
late.

**Tried for `resolve`, and undone.** Each lookup had a thread, which moved on to the next server after 1 s. The caller waited 2 s, and a late answer served its next call.
A silent server then cost 2.0 s, and a dead first one 1.0 s. But [living peers were failed](resolve-fails-with-first-name-server-down.md), which is worse than being late.
`Node::connect` takes only numbers, and never waits.

**Cost.** During such an outage each request leaves a thread behind, for as long as the resolver takes.

**Test.** `SilentResolver.DoesNotHoldARequestBeyondItsTimeout` in tests/registry, which fails without the fix.
What is left is shown by tests/known/resolve-waits-for-a-silent-name-server, which is expected to fail.
