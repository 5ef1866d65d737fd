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

**Tried next, and not adopted:** shortening the resolver's own wait to one attempt of 2 s. That needs no thread, so fork and exit are as they were. It was measured with `RES_OPTIONS`, and not written into the library.

| The name server | As it is | One attempt of 2 s |
|---|---|---|
| is silent | fails after 10 s | fails after 2 s |
| is silent, and so is the second | fails after 20 s | fails after 4 s |
| answers after 3 s | works | **fails** |
| loses the first question | works, after 5 s | **fails** |

At 2 s a silent server cannot be told from one that will answer, so any limit fails some living peer. An operator who prefers that can set `RES_OPTIONS="timeout:2 attempts:1"`.

**Cost.** During such an outage each request leaves a thread behind, for as long as the resolver takes.

**Test.** `SilentResolver.DoesNotHoldARequestBeyondItsTimeout` in tests/registry, which fails without the fix.
What is left is shown by tests/known/resolve-waits-for-a-silent-name-server, which is expected to fail.
