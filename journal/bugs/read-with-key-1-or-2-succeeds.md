# `fi_read` with key 1 or 2 succeeded, with bytes that were no region's

**Status:** fixed.

**Found by** an independent model that tested the libfabric provider.

**How it showed.** It gave the node's directory, or its clock.

**Cause.** The provider passed on the keys of every node's own regions.

**Fix.** It sends key 0, which is nobody's, in their place.

**Test.** `Recovery.TheKeysOfANodesOwnRegionsAreRejected` in tests/libfabric.
