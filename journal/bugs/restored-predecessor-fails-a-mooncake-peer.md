# After a restore of etcd, transfers to a living Mooncake peer fail for some seconds

**Status:** fixed, if the peer and its predecessor are of this release.

**Found by** independent testing of the operator's tools.

**How it showed.** The backup had the peer's dead predecessor. Three or four writes in a row gave -1, over 6 to 8 s, though the sender was connected to the peer and every lane worked.

**Cause.** Etcd gives the name to another address, and the peer's claim is refused until that entry's lease has missed two renewals and its address has been silent for two seconds.
Meanwhile the sender treats the peer as ousted, and dials the dead process.

**Fix.** The peer now knows the entry for [an earlier claim's](restore-gives-the-name-to-an-ousted-node.md), and takes the name back at its next renewal. A sender that has dialled the dead process
meanwhile asks the peer once more when that has failed, by the same rule as at first. Such a transfer takes two seconds.

The sender does not simply stay with the peer when the entry's node is silent. A living successor that it cannot reach looks just the same, and writes meant for that one would
[land in the wrong process](mooncake-name-stays-with-ousted-process.md).

**Test.** `test_a_backup_of_etcd_with_its_predecessor_fails_no_transfer_to_a_peer` in bindings/python/tests/mooncake_timed_test.py, which fails without either part.
