# A fenced add by a restarted peer's new name passes a block by its failed first lane

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** An index was a peer's first `host:port`. The peer restarted on that port, with other later ports. A
write by the index gave `FI_ECONNRESET`, which was read. The new whole name was inserted and used. A block by the index
then failed, and an `FI_FENCE` add by the name was applied: the counter was 1, and no byte had landed. That was so in 10
of 10, and in none without the first failed write. A later lane or the old whole name does the same.

**Cause.** By reading: `PeerTable::find_all` leaves out a failed peer whose errors have been read, so the new name never
meets it and the index stays on it. Its further failures reach no other peer.

It came with the fixes to how the provider joins peers, from 299f66d on: at a585486 all work by the name fails until
`fi_enable`, and 083a30c has the bug. The commit has not been singled out. With the old whole name as the index, a585486
has it too.

**Fix.** [One invariant](fabric-add-passes-block-by-later-lane-after-restart.md). The index's failure is on record until it is
acknowledged, and each fence looks there.

**Test.** `Recovery.NorOneByTheFirstLaneWhoseErrorHasBeenRead` in tests/libfabric/recovery_test.cpp, which fails without the fix.
