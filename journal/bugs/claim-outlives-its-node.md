# A `NameClaim` kept the name of a node that had been destroyed

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** The claim went on renewing its lease and reporting success, so the name led to a dead
address, and no other node could have it.

**Cause.** The claim's thread was never told that the node had stopped.

**Fix.** It is told, withdraws the name, and reports `closed`. The node's destructor does not wait for etcd.

**Test.** `Names.AClaimEndsWithItsNode` in tests/registry, which fails without the fix.
