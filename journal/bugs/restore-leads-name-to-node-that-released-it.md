# After a restore of etcd, a name led to a living node that had released it

**Status:** fixed, if both nodes are of 0.3.0 or later.

**Found by** independent testing of the operator's tools.

**How it showed.** A node released its name and lived on, and another claimed it. Etcd was restored from a backup of before. For a whole lease `connect` reached the first,
adds completed in its memory, and the second was kept out.

**Cause.** A node answers for good to every name that it has held, so that endpoints which found it by the name can dial it again. `connect` and claimants took that to mean that it still held the name.

**Fix.** Beside its address, a node's directory lists the names that it has released. `connect` and claimants read the address anyway, and now count such a node as gone. The handshake is as it was, so older endpoints go on.
That list held 16 names. It has since been replaced: each claim names a region at its holder, which says whether the claim has ended.

**Cost.** The 96 bytes ahead of the last eight that `get_address` gives need not be zeros.

**Test.** `Restores.ANameDoesNotLeadToALivingNodeThatHadReleasedIt` in tests/registry/restore_test.cpp, which fails without the fix.
`NorToOneThatHasReleasedManyMoreSince` shows that the limit of 16 has gone.
