# An LMCache write that could not begin kept its peer's pages for good

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With whole LMCache servers, the owner was restarted while idle. A living writer's next stores then locked 200 of its 256 pages for good. [An earlier fix](lmcache-paused-writer-poisons-peer.md) had caused it.

**Cause.** LMCache gives the new owner's adapter the dead one's client, which it then closes. So each write raises after its pages have been reserved, and LMCache leaves them to the TTL that the earlier fix removed.

**Fix.** If a write cannot begin, the guard ends its reservation and fails the store. That such a writer cannot write to the new process is LMCache's own bug.

**Test.** `test_a_write_that_cannot_begin_ends_its_reservation` in bindings/python/tests/lmcache_reservations_test.py, on a stand-in. The first case was run again with whole servers.
