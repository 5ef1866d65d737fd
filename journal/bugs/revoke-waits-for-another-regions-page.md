# `revoke()` of a region that is in memory could wait for another region's slow page

**Status:** fixed.

**Found by** reading the code.

**How it showed.** One batch put 8 bytes into each of two regions, and the second's page was slow. `revoke()` of the first returned only when that page had come.

**Cause.** A pin outlasted its copy in three ways. A connection kept up to four for a burst of operations, or for one read that was scattered over them. It needed the session's lock to give them up, which another lane might hold in the slow page.
And a region whose doorbell was due stayed pinned until that lock was let go.

**Fix.** A connection has one pin at a time, and gives it up when its read or copy ends, before it asks for the lock. A doorbell that is due is [rung before the next pin is taken](waiter-sleeps-through-a-slow-page.md).
The first of these had been tried before, and undone for its cost. A session now remembers four regions and not two, so that changing between them does not take the table's lock.

**Cost.** A read, or a round of copies for gets, ends where the region changes. Batches that alternate between three regions moved about a tenth fewer puts of 4 KiB a second, and as many of 8 bytes.
Those are medians of seven pairs of runs on a busy machine, whose ratios ranged from 0.54 to 1.54. The earlier try, with two regions remembered, lost 30%.

**Test.** `ASlowPageOfAnotherRegion.*` in tests/faults/slow_page_test.cpp, all five of which fail without the fix.
