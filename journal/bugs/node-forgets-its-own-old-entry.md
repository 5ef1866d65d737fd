# After a restore of etcd, a node that had had over 16 leases took its own old entry for another's

**Status:** fixed, for a backup of up to 4,096 leases ago.

**Found by** a reading of the code during independent testing of names in etcd.

**How it showed.** A node's lease had been lost 20 times in an emptied etcd, which was then restored. The node gave `access_denied`, naming itself as the holder, until that entry's lease had missed its renewals.

**Cause.** A node knows its entries by their leases, and remembered the last 16.

**Fix.** It remembers 4,096. It needs a new one only when the last has run out, or it has lost the name.

**Cost.** Up to 32 KiB for each claim.

**Test.** `RestoredBackup.ANodeKnowsItsOwnEntryFromManyLeasesAgo` in tests/registry/names_test.cpp, which fails without the fix.
