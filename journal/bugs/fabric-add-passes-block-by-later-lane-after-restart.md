# A fenced add by a restarted peer's new name passes a failed block by its later lane

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** An index was a peer's second `host:port`, and had been used. The peer restarted with only its first
lane changed, and its new whole name was inserted. A block by the index failed, and an `FI_FENCE` add by the name was
applied: the counter was 1, and no byte had landed. That was so in 10 of 10, and in none with the first lane kept.

**Cause.** By reading: the index's peer has the dead run's whole name, which has another first lane than the new name
and is not nested with it. So `same_node` is false, and `PeerTable::find_all` misses that peer, though the address that
it was given is a lane of the new name.

It came with the fixes to how the provider joins peers, from 299f66d on: at a585486 both operations fail, and 083a30c
has the bug. The commit has not been singled out.

**Fix.** The deeper cause was that a fence held only if two `Peer`s had been joined, or a failure had been passed from one
to the other at the right moment. Each fix had added a case to that. All of those are gone, with the lists of doubted runs,
private lanes, expected answers and shared failures. There is one invariant, in `bindings/libfabric/order.hpp`:

> An operation that is fenced, or follows a fence, leaves only when each earlier one is ahead of it on its own Stile endpoint,
> or has succeeded, or has failed and was acknowledged before this one was posted, or is shown to be for another node.

It is judged as the operation leaves, from a record of each index. One function says [what shows that two are
different nodes](../../docs/internals/libfabric-provider.md#when-a-fence-goes-on), and two incarnations alone do not. Joining now only shares lanes and saves round
trips, and two processes are never joined.

**Cost.** Doubt now ends in `FI_ECANCELED`, so [an address that has never been answered can fail sound peers](fabric-unanswered-address-cancels-fences.md).
A fence by a restarted peer's new name needs `fi_enable`, or the old index's removal, where reading the error used to do.
Each index that has been used keeps about 1.5 KiB more.

**Test.** `Recovery.ASignalByANewNameDoesNotPassABlockByALaterLaneFromBeforeTheRestart` in tests/libfabric/recovery_test.cpp, which
fails without the fix. tests/fabric_model runs the whole provider under random programs and faults, with a checker that knows
nothing of addresses. Without the fix 607 of its 3,000 histories with faults break a rule, and 60 of the 500 with none.
