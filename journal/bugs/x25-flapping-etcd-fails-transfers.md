# Short outages of etcd in a row failed transfers to a sound peer

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** With etcd away for 3 s in every 4.7, each transfer gave -1 after one lease.

**Cause.** Each outage made the holder unsure for two more renewals, and only a sure holder's renewals counted.

**Fix.** A renewal also counts if it finds the claim intact within a name lease of the last that did. That is safe because a successor's wait now begins afresh whenever etcd loses its claim, and ends with a look. See [the design](../what-etcd-forgets.md).

**Cost.** `initialize` gives -1 if etcd goes away during its wait and stays away for a lease beyond it.

**Test.** `Succession.AnOutageShorterThanANameLeaseDoesNotLetThatRunOut` and the three after it, in tests/registry.
