# A reset threw away a restarted peer's working lanes

**Status:** fixed.

**Found by** an independent model that tested restarts.

**How it showed.** A peer restarted with its first port and three new ones, and that first lane went down. Every reset then failed. The fix for early-reset-leaves-endpoint-at-neighbour caused this.

**Cause.** A reset replaced a presumed successor's lanes with the given ones.

**Fix.** It dials both sets. Only the given lanes say who is the peer.

**Test.** `APresumedSuccessorKeepsItsLanesAcrossAReset` in tests/node/succession_test.cpp.
