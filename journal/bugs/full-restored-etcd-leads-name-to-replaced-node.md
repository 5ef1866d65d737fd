# A restored etcd that was out of space led a name to a replaced node

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A backup that had a replaced agent was restored under a quota that it exceeded. All 20 adds by name reached that agent, though its successor asked etcd every second.

**Cause.** Under `NOSPACE` the old agent could renew its restored lease, and so grew sure. The successor revoked that lease only after its own write, which etcd refused.

**Fix.** A full etcd still revokes leases, so a successor whose write it refuses revokes the earlier claim's. The old node can get no other.

**Cost.** The name leads nowhere until etcd takes writes again.

**Test.** `Succession.ASuccessorThatCannotWriteInAFullEtcd…` in tests/registry fails without the fix.
