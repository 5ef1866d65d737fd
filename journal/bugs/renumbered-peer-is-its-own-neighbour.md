# An endpoint that was given two of a peer's lanes refused that very process when the second was renumbered

**Status:** fixed. It came with [the fix for a first address that moves](busy-endpoint-deserts-living-peer.md), and was never released.

**Found by** independent testing of the core.

**How it showed.** The endpoint gave `peer_failed`, with "another node answers at this port" for the first lane, which worked throughout.

**Cause.** On a new connection the peer had only the first of the two lanes, and the dead connection of the second still counted as up. `PeerLanes::vet_successor` never asked whether it was the same process.

**Fix.** It takes an answerer that has the key of the process that the endpoint last met. A peer of version 5 has none, so its connection goes on to the welcome, which names the process.
That counts only if it is the one last met, and only then does the endpoint follow the lanes that it told.

**Test.** `Addresses.APeerIsNotItsOwnNeighbourWhenTheOtherOfTwoLanesGivenIsRenumbered` and `Addresses.NorIsOneOfVersion5` in tests/ports/identity_test.cpp, which fail without the fix.
