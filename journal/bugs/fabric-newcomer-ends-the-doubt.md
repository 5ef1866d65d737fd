# A newcomer on one of a libfabric peer's lanes let a failed write land on a later one

**Status:** fixed.

**Found by** reading the provider for its use of `redirect()`.

**How it showed.** A write to a living node failed, and its index was removed. Another node, whose one lane was the first that the peer listed, was then used.
A write to the peer by a third lane succeeded, and the failed one overwrote it.

**Cause.** [The old endpoint](fabric-reinserted-peer-old-write-lands.md) was redirected to any node with nested lanes, reset there, and dropped. Stile takes a
redirect for [the caller's word](reset-forgets-the-node-that-has-the-work.md) that the old process is dead, and the application had said no such thing.

**Fix.** It is redirected to no node that tells another incarnation, and after a redirect only its own node's answer drops it. When another
process has its lanes it is reset without a redirect, so Stile judges whether the old one is dead.

**Cost.** An idle endpoint is kept, until the domain is closed, if Stile cannot tell.

**Test.** `Recovery.ANewcomerOnOneOfAPeersLanesDoesNotEndTheDoubtOverItsWrite` in tests/libfabric/recovery_test.cpp, which fails without the fix.
