# One stuck peer took all of a domain's room

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** After 8,192 atomics of 64 words to a stalled peer, a write to a healthy one got `-FI_EAGAIN`.

**Cause.** A peer's limit counts operations, and the domain's counts segments and words. One peer could reach the second
before the first.

**Fix.** Past half a million, the rest of Stile's million is kept for peers that have fewer than 256 outstanding.

**Test.** `BackPressureTimed.AStuckPeerThatHasTheDomainsSegmentsLeavesRoomForAnother` in
tests/libfabric/completion_test.cpp, which fails without the fix.
