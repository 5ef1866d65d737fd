# A renumbered node took its name back from the living successor that had its old address

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** An address was moved to a second machine, whose agent took the name. When the first machine
got a new address, its agent wrote that over the successor's entry.

**Cause.** `Tenure::establish` took any entry whose text it had ever offered for its own, and adopted its
lease.

**Fix.** An entry is ours only if its lease is one that was granted to us.

**Cost.** One more request to etcd for each write of the entry.

**Test.** `Names.AnEntryWithTheSameTextAndAnothersLeaseIsNeitherOverwrittenNorRevoked` in tests/registry,
which fails without the fix.
