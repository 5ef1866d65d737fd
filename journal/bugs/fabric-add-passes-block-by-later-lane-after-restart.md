# A fenced add by a restarted peer's new name passes a failed block by its later lane

**Status:** open.

**Found by** independent testing of the libfabric provider.

**How it showed.** An index was a peer's second `host:port`, and had been used. The peer restarted with only its first
lane changed, and its new whole name was inserted. A block by the index failed, and an `FI_FENCE` add by the name was
applied: the counter was 1, and no byte had landed. That was so in 10 of 10, and in none with the first lane kept.

**Cause.** By reading: the index's peer has the dead run's whole name, which has another first lane than the new name
and is not nested with it. So `same_node` is false, and `PeerTable::find_all` misses that peer, though the address that
it was given is a lane of the new name.

It came with the fixes to how the provider joins peers, from 299f66d on: at a585486 both operations fail, and 083a30c
has the bug. The commit has not been singled out.

**Fix.** None. Nothing has been tried yet.

**Test.** tests/known/fabric-add-passes-block-by-later-lane-after-restart, which is expected to fail.
