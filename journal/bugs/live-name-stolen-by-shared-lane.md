# A node on another machine took a living node's name, if one lane was spelt the same

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** A second machine started with a copy of the first's file. One lane was on loopback, or on
an address that only the first machine had. It took the name at once from a holder that answered and renewed
its lease.

**Cause.** `Tenure::confirm_dead` took an equal `host:port` as proof that the claimant had the holder's
socket.

**Fix.** `has_replaced` wants a socket that the node really listens on, at an address that this machine has,
and proof that the holder was on this machine: all its IP addresses are here, or two shared ports are on
different addresses other than loopback. Anything less takes both witnesses.

**Cost.** A node that restarts behind NAT, or with just one of its old addresses out of several, now waits two
or three seconds for its name, as one that restarts elsewhere does.

**Test.** `SharedLane.*` in tests/ports/identity_test.cpp, which fail without the fix.
