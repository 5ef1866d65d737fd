# One put into a page that was slow to fault in failed peers that used other regions

**Status:** fixed in part: peers still fail if every lane's thread waits for a page, and nothing has changed for an origin's own buffers.

**Found by** independent testing of the core.

**How it showed.** A page took 3 s to fault in. One peer put 8 bytes there, and another, which used another region, got `peer_failed`, though the target had four threads.

**Cause.** Small operations are applied under the session's lock. The stuck origin probed and dialled on every lane, and each lane's thread then waited for that lock.
Besides, a target reported a lane with unread bytes as busy however long its thread had stood still, so no origin would have left that lane.

**Fix.** `Session::Access` waits 20 ms, and then throws `HeldUp`, which ends the run; the task tries again every 5 ms. A connection remembers a read, copy or write
that it has yet to tell the protocol of. The connections of a thread that has been in one run for 250 ms are not reported as busy, and no work moves there for load.
The other peer now waits 0.25 s, once. The fault and chaos suites also passed with `HeldUp` thrown at random, at one access in 16.

**What is left.** One page stops a node of one thread, and puts to slow pages by every lane stop any. The node's own endpoints stall if their task is on the
stuck thread. `snapshot()` waits for the page. A cure would be for a watchdog to hand a stuck thread's tasks to a new thread,
but a run uses its thread's epoll set and timers with no lock. That was not attempted.

**Test.** `ASlowPage.FailsNoPeerButTheOneThatWritesToIt` in tests/faults/slow_page_test.cpp, which fails without the fix. tests/known/slow-page-stops-the-only-thread shows what is left.
