# A reset while the peer is down leaves the endpoint with a neighbour for good

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** Nodes list a private address, such as Docker's bridge, as their first lane. At the sender it leads to a neighbour. The peer dies, and the sender resets at once. The peer comes back on the same ports. The sender resets again, and puts with the new handle. `bad_key` for a good handle of a living peer, after any number of resets. 8 to 14 of 20 endpoints, in 5 runs of 5. The rest had happened to see the neighbour earlier.

**Cause.** The neighbour may answer the early reset, and is only presumed to be the successor. But the endpoint adopts its lanes all the same. From then on it dials none of the peer's. `recall` restores them only for an incarnation that it has met.

**Fix.** A presumed successor's lanes serve only until the endpoint next seeks a process: at a reset, or for another's handle. Then it returns to the given ones. Learning no lanes from it was tried first, and broke peers that restart on their first port alone.

**Test.** `Succession.ThePeerIsReachedThoughANeighbourHasAnsweredAReset` in tests/node/succession_test.cpp.
