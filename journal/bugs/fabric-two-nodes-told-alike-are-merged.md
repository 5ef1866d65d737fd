# Two nodes that listed one private address first were made one peer

**Status:** fixed.

**Found by** independent testing of [the fix for two spellings](fabric-two-spellings-skip-fence.md), as a regression from it.

**How it showed.** Two hosts each had the same address on a private bridge, as their nodes' first lane. Each node was inserted by its routable
lane. One's writes went to the other, and failed after every `fi_enable`.

**Cause.** Two names with one first lane were taken for one node, though both were answering.

**Fix.** They are kept apart if their [incarnations](fabric-renumbered-peer-skips-fence.md) differ.

**Test.** `Recovery.TwoNodesThatListTheSameUnreachableLaneFirstAreTwoPeers` in tests/libfabric/recovery_test.cpp, which fails without the fix.
