# Enough endpoints on slow pages still fail a node's other peers

**Status:** fixed in part: the bound is now beyond what a fleet of 512 needs, but each waiter still takes a thread. It is what is left of [an earlier bug](slow-page-fails-other-peers.md).

**Found by** independent testing of the core.

**How it showed.** 70 endpoints each got 2 MiB whose pages took 5 s to fault in, and a third node, adding to a resident counter, got `peer_failed`. With 64 it did not.
An origin with 100 endpoints that put from one slow page stood still likewise.

**Cause.** Each connection that waits for a page takes a thread, and a get is striped over four. A node started no more than 256 stand-ins, and beyond those its own threads waited.

**Fix.** The bound is 4,096: four lanes of 512 peers, both ways. With 512 such readers the target had 2,054 threads, and nobody failed. With 1,000 the third node was still served, though 394 readers failed.

**What is left.** That only moves the point. And each stand-in takes a few milliseconds to start, so hundreds that meet slow pages at one moment on one thread still delay its other work. Stand-ins take the waiting tasks from alternate ends, so probes are answered meanwhile. A cure must not give each waiter a thread. A get's copy could be put off while `mincore` calls its page absent, but that is true of fresh memory too,
and a small operation cannot be put off once the protocol has come to it.

| A bystander, while 270 endpoints meet a slow page | In order | From alternate ends |
|---|---|---|
| Its longest handoff on quiet cores, six runs | 1.0 to 1.1 s | 0.1 to 0.5 s |
| Runs in which it failed, beside 8 or 14 busy loops on six cores | 5 of 66 | 0 of 27 |
| Its longest handoff there | 2.1 s | 6.6 s once, and otherwise 1.8 s |

On those crowded cores the last of the 270 gets its thread after up to 14 s, where it took two, since the thread now answers them all meanwhile.

**Cost.** A member that can reach slow memory can have the node start that many threads, for as long as the page takes. So can a long `fork()`, with as many connections being opened or closed.

**Test.** `ASlowPageOnTheOnlyThreadTimed.FailsNoOtherPeerThoughHundredsWaitForIt` in tests/faults/slow_page_test.cpp, which fails without the fix. Its 270 come at once, but ten at a time under a sanitizer, where all at once fails. `KnownIssueFailsOtherPeersIfNoMoreThreadsCanBeStarted` is expected to fail.
