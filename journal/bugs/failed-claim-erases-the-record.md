# A claim that failed after its write erased etcd's record of the name

**Status:** fixed.

**Found by** an independent model that tested names under faults.

**How it showed.** Etcd applied a claimant's write, but the answer was lost, so `claim` gave `system`. A node that had been replaced earlier then woke, took the name back, and locked its successor out. 0.3.0 does that too.
And a client that had reached the claimant in the meantime refused the returning holder for a day. The memory of reached claims, an earlier fix, caused that.

**Cause.** The write replaces the record of the last claim. A claim that failed revoked its record's lease, so none was left.

**Fix.** A claim that etcd has written counts, whatever its caller was told. If it fails, it looks, and releases the name as a holder would. If it cannot look, its record stays.

**Cost.** A paused holder that such a claim has judged dead is ousted, and the name is vacant until somebody claims it.

**Test.** `AFailedClaim` in tests/registry/succession_test.cpp.
