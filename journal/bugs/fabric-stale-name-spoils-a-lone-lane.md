# Joining a node's old address to one of its new lanes made an address that it refused

**Status:** fixed.

**Found by** independent testing of [the fix for two spellings](fabric-two-spellings-skip-fence.md), as a regression from it.

**How it showed.** After the next loss of a connection, writes gave `FI_EHOSTUNREACH`, with "another node answers at this port".

**Cause.** The `Peer` took up all of the old address's lanes behind the lone one. The result had neither the node's first lane first, nor only its lanes.

**Fix.** Once a node has told its lanes, only those are taken up, or an address that has none of them, which is a relay's.

**Test.** `Recovery.AnOldAddressAddsNoLanesThatWouldMakeTheNodeRefuseALoneOne` in tests/libfabric/recovery_test.cpp, which fails without the fix.
