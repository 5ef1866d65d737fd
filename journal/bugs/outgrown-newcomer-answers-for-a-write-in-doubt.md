# A node that began with a paused peer's first address alone answered its reset, and the failed write then landed

**Status:** fixed.

**Found by** independent testing of [the rule for a write in doubt](reset-forgets-the-node-that-has-the-work.md).

**How it showed.** An endpoint was given one `host:port`. Its peer was paused with a swap under way, and that address moved to a node whose other cards came up just after it had started.
The reset gave `ok` in 9 runs of 9, and in 4 the swap landed afterwards.

**Cause.** The one address had once been the whole of the newcomer's, and `PeerLanes::vet_successor` took such a node before it asked whether a write was in doubt.

**Fix.** It asks that first.

**Test.** `WriteInDoubt.KeepsOutANodeThatBeganWithThePeersFirstAddressAlone` in tests/node/peer_lanes_test.cpp, which fails without the fix.
