# On a ration, an endpoint could dial and hang up without end

**Status:** fixed.

**Found by** the simulator, once its endpoints [shared a peer](../one-search-for-a-peer.md). It has not been seen on sockets.

**How it showed.** One endpoint made thousands of dials in a moment, and the run never ended.

**Cause.** Dials made way for a lane whose port had come back, even if that lane already had a dial and could take no other. So they were dialled again, and the end of each began another round.

**Fix.** They make way only for a lane that can take the turn.

**Test.** `FewDescriptorsFirstContact.NoDialMakesWayForALaneThatAlreadyHasOne` in tests/protocol/few_descriptors_test.cpp.
