# One put into a page that was slow to fault in failed peers that used other regions

**Status:** fixed in part: [over 4,096 runs that wait at once](slow-readers-use-up-the-stand-ins.md) still hold up the rest.

**Found by** independent testing of the core.

**How it showed.** A page took 3 s to fault in. One peer put 8 bytes there, and another, which used another region, got `peer_failed`, though the target had four threads.

**Cause.** A thread that waited for a page served nobody. Small operations are applied under the session's lock, so the stuck origin's probes and dials then stopped every other lane's thread too.

**Fix.** `Session::Access` waits 20 ms, and then throws `HeldUp`, which ends the run; the task tries again every 5 ms. That left nodes of one thread, slow pages on every thread, and an origin's own buffers.
For those a watchdog starts a [stand-in](../../docs/internals/threads.md#a-blocked-run), which takes over all that the blocked thread had but the one task. Nothing is done about that task, so its pins and locks hold as before,
and a completion, a reset or `revoke()` still waits for it. Not to touch a page that is absent would need a system call for each copy, and it could still be evicted in between.

A sweep for descriptors that met `HeldUp` while closing was cut short, and forgot that descriptors had run out. It now goes on. That takes a page which is met within the sweep, and has no test.

**Cost.** One more thread in each node, which wakes 40 times a second unless the node is idle, and two atomic instructions in each run. Each blocked run has a thread beyond `io_threads`. There is a bound of 4,096 on those.
The endpoint whose small put or atomic meets the page is [a case of its own](small-put-fails-on-a-slow-page.md).

**Test.** `ASlowPage.FailsNoPeerNotEvenOneWhoseResetItHoldsUp` and `ASlowPageOnTheOnlyThread.*` in tests/faults/slow_page_test.cpp, and `Scheduling.ARunThatBlocks*` in tests/node/scheduler_test.cpp, which fail without the fix.
`ASlowPage.ThatAGetAndItsTwinRead*` shows that a second copy of a blocked get lets nothing past its fence or a revocation. What is left has a known issue and an expected failure [of its own](slow-readers-use-up-the-stand-ins.md).
