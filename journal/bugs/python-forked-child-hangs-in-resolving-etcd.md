# A forked child's registry hung if its parent was looking up etcd's host name

**Status:** fixed, for lookups of up to 100 ms.

**Found by** independent testing of the Python package.

**How it showed.** Threads opened registries on a host's name, while another started children, which opened their own. About one child in 3,000 hung for ever.

**Cause.** libcurl calls `getaddrinfo` on a thread of its own, outside the [steps that a fork waits for](python-forked-child-hangs-in-tls-to-etcd.md). The child inherited a lock of the C library's resolver.
`SocketAddress::resolve` was not guarded either.

**Fix.** A fork waits for both kinds of lookup, and none begins meanwhile. It waits 100 ms at most, so that a silent name server does not stop the program. A longer lookup waits without the lock, and takes it
only for some microseconds as it ends. A fork could still meet those, but that has not been seen.

**Cost.** While the name server is silent, each fork takes 100 ms longer.

**Test.** `BriefLookup.*` in tests/registry/silent_resolver_test.cpp, which fail without the fix. `SilentResolver.DoesNotHoldAForkForAsLongAsItTakes` guards the limit.
