# Keys that were copied back into etcd without their leases never expired

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** The agents reported no trouble, but their names outlived them, and locked their successors
out.

**Cause.** An entry with our text was taken to be in order, whatever its lease.

**Fix.** An entry is in order only with our lease. One with our address and no lease is written again with
one.

**Test.** `Names.AKeyThatWasPutBackWithoutItsLeaseGetsOne` in tests/registry, which fails without the fix.
