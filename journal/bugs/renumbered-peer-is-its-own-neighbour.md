# An endpoint that was given two of a peer's lanes refused that very process when the second was renumbered

**Status:** fixed, for peers of wire version 6. It came with [the fix for a first address that moves](busy-endpoint-deserts-living-peer.md), and was never released.

**Found by** independent testing of the core.

**How it showed.** The endpoint gave `peer_failed`, with "another node answers at this port" for the first lane, which worked throughout.

**Cause.** On a new connection the peer had only the first of the two lanes, and the dead connection of the second still counted as up. `PeerLanes::vet_successor` never asked whether it was the same process.

**Fix.** It takes an answerer that has the key, or the [port id](rebooted-peer-gives-peer-failed.md), of the process that the endpoint last met. A peer of version 5 has neither, and there it still takes a reset.

**Test.** `Addresses.APeerIsNotItsOwnNeighbourWhenTheOtherOfTwoLanesGivenIsRenumbered` in tests/ports/identity_test.cpp, which fails without the fix.
