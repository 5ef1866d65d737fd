# A peer that hangs, and is restarted without a card, gives `peer_failed`

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer hung for 0.4 s and was restarted with one card gone. Waiting work gave `peer_failed` after 2 s, in place of `peer_restarted`. The reset succeeded.

**Cause.** That lane connected and said nothing during the hang, which counts as a sign of life for the whole silence.

**Fix.** A newcomer that has two of the peer's sockets, in [the peer's own network namespace](paused-peer-is-taken-for-dead.md), is taken at once.

**What is left.** One socket is not proof: a living node gives one up when its address leaves the card, and another on its machine may have it later. Nor can the sign be dropped when a later dial does not connect, since a paused peer whose backlog fills looks the same. A late write is worse than the wrong error.
[Marks](vacated-socket-passes-for-a-restart.md) now make one socket proof between nodes of this release, but an origin cannot tell those from nodes of 0.2.1 without a new wire version.

**Test.** `HungPeer.HasRestarted…` in tests/node/peer_lanes_test.cpp fails without the fix, and `…MayHaveGivenUpOne…` if one socket is enough. tests/known/hung-then-restarted-peer-gives-peer-failed, which now leaves one card, is expected to fail.
