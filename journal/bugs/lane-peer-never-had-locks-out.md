# A lane that the peer never had keeps its successor out

**Status:** fixed. It came with [the call for evidence of death](paused-peer-is-taken-for-dead.md).

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer was restarted without its first card, which had died. Later its container was made anew with a swap in doubt, and had every address that it had had just before. Every reset gave `peer_failed`.

**Cause.** The endpoint still waited for the first lane, and counted it as a place where the old process might be.

**Fix.** A newcomer that has the peer's port id, and tells the very address that the peer last told, is taken after half a second, unless one of the other lanes has accepted a connection. An endpoint that had never known the dead card takes it too.

**Cost.** Such an endpoint is now as open as any other to [a node that takes over all of a peer's addresses](reset-forgets-the-node-that-has-the-work.md), if that has the peer's card and host name as well.

**Test.** `AddressesTimed.AContainerThatIsMadeAnewNeedsNoCardThatTheLastOneLacked` in tests/ports/identity_test.cpp, which fails without the fix.
