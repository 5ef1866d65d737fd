# `revoke()` of a region that is in memory can wait for another region's slow page

**Status:** open. Part of a fix was tried and undone.

**Found by** reading the code.

**How it showed.** One batch put 8 bytes into each of two regions, and the second's page was slow. `revoke()` of the first returned only when that page had come. It is late, and nothing else.

**Cause.** A pin outlasts its copy in three ways. A connection keeps up to four for a burst of operations, or for one read that is scattered over them. It needs the session's lock to give them up, which another lane may hold in the slow page.
And a region whose doorbell is due stays pinned until that lock is let go.

**What was tried.** One pin at a time, which deals with the first. Batches that alternate between three regions then fell from 3.6 to 2.4 million puts a second at 8 bytes, and from 0.83 to 0.59 million at 4 KiB.
The third would need a doorbell to be rung under the lock, in every train. Nothing is lost or wrong, and the memory breaks [the advice to lock it](../../docs/threads.md#what-is-required-of-memory), so that was not judged better.

**Test.** `ASlowPage.KnownIssueHoldsUpTheRevocationOfARegionThatTheSameBatchWrites` in tests/faults/slow_page_test.cpp, which is expected to fail.
