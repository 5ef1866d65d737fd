# After etcd lost its data, an ousted node took the name from a successor that had a longer lease

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** The ousted agent had a lease of 5 s, and its successor one of 100 s. Etcd started empty, and the first had the name for good.

**Cause.** It [waited](restore-gives-the-name-to-an-ousted-node.md) for ten of its own renewals, in which the successor made none.

**Fix.** It waits by the longer of the two leases. An entry that has no note of a claim, as one written by hand, counts only once it has been seen to be renewed.

**Cost.** When such a successor stops, the ousted node gets the name back that much later.

**Test.** `Names.AnOustedNodeWaitsForASuccessorThatRenewsLessOften` in tests/registry/names_test.cpp, which fails without the fix.
