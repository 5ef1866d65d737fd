# After two failures by a relay, a failed write landed on a later one by the node's own name

**Status:** fixed.

**Found by** independent testing of [the fix for a renumbered peer](fabric-renumbered-peer-skips-fence.md).

**How it showed.** A relay was paused. A write by it failed, and so did its repeat after `fi_enable`. A write by the direct address succeeded. When the relay went on, the first write overwrote that.

**Cause.** The first operation after `fi_enable` makes a peer a stranger, whose name has no incarnation. If that failed too, nothing tied its endpoint to the node where its work was in doubt.

**Fix.** A peer keeps the last incarnation that it knew. When that node answers by another address the two are joined, and the old endpoint must be reset first.

**Test.** `Recovery.AWriteByARelayThatHasFailedTwiceDoesNotLandOnALaterOne` in tests/libfabric/recovery_test.cpp, which fails without the fix.
