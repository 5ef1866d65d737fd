# A lane that the peer never had keeps its successor out

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer was restarted without its first card, which had died. Later its container was made anew with a swap in doubt, and had every address that it had had just before. Every reset gave `peer_failed`.
So it did for an endpoint that had been given the usual address while a card was down, when the peer was upgraded, or was of the last release and restarted.

**Cause.** The endpoint still waited for the first lane, and counted it as a place where the old process might be.

**Fix.** A newcomer that has the peer's port id, and tells the very address that the peer last told, is taken after half a second, unless one of the other lanes has led to the peer, or accepts a connection. An endpoint that had never known the dead card takes it too.

**Cost.** Such an endpoint is now as open as any other to [a node that takes over all of a peer's addresses](reset-forgets-the-node-that-has-the-work.md), if that has the peer's card and host name as well.

**What is left.** At first the fix covered those three cases too, and [let a write land late](wildcard-peer-taken-for-dead.md): an unlisted lane may lead to such a peer. A lock-out is the lesser harm.

**Test.** `AddressesTimed.AContainerThatIsMadeAnewNeedsNoCardThatTheLastOneLacked` in tests/ports/identity_test.cpp and `UnlistedLane.DoesNotHide…` in tests/node/peer_lanes_test.cpp, which fail without the fix. `UnlistedLane.KnownIssue…` shows what is left.
