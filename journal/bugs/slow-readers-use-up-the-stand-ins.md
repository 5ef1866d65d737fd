# Enough endpoints on slow pages still fail a node's other peers

**Status:** open. It is what is left of [an earlier bug](slow-page-fails-other-peers.md).

**Found by** independent testing of the core.

**How it showed.** 70 endpoints each got 2 MiB whose pages took 5 s to fault in, and a third node, adding to a resident counter, got `peer_failed`. With 64 it did not.
An origin with 100 endpoints that put from one slow page stood still likewise.

**Cause.** Each connection that waits for a page takes a thread, and a get is striped over four. A node starts no more than 256 stand-ins, and beyond those its own threads wait.

**Fix.** None has been built. A higher bound only moves the point, and lets a member start that many threads. A cure must not give each waiter a thread: work on a region that already has blocked runs would have to be put off, in order, without touching it.

**Test.** `ASlowPageOnTheOnlyThread.KnownIssueFailsOtherPeersIfHundredsWaitForIt` in tests/faults/slow_page_test.cpp, which is expected to fail.
