# A write lands after a reset, if the newcomer has sockets that the peer gave up

**Status:** fixed.

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** An endpoint kept to three of a peer's four lanes. Two of the peer's cards were put into bridges, which took their addresses, and the peer went on over the third. It hung with a swap under way.
Another node on its machine started on the bridges, a reset gave `ok` there, and the swap then landed.

**Cause.** Two of the peer's sockets in its own namespace [count as proof of its death](paused-peer-is-taken-for-dead.md). An endpoint that follows its peer forgot the port id of a socket that the peer no longer listed. One with a choice of lanes took that lane for a relay, and kept the id.

**Fix.** It forgets the id too. So does one whose relay led to such a socket, if the peer's verdicts had told that id and no longer do.

**Test.** `ShrunkenPeer.*` in tests/node/peer_lanes_test.cpp, which fail without the fix.
