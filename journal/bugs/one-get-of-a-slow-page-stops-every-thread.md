# One get from a slow page stopped every thread of its target

**Status:** fixed. It came with [the fix for slow pages](slow-page-fails-other-peers.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** One peer read 8 bytes from a page that took 3 s to fault in. All the target's threads came to wait for that page, and a peer of another region got `peer_failed`, in 7 runs of 7.

**Cause.** The connections of a thread that has been in one run for 250 ms are reported as quiet, so that their work moves. That included the one whose get held the thread up.
A get is copied without the session's lock, so each lane that was sent it again faulted on the same page.

**Fix.** A connection that is copying a get is reported as busy, as it used to be. If it is closed meanwhile, the get still takes another thread.

**Test.** `ASlowPage.ThatIsReadTakesOneThreadAndFailsNobody` in tests/faults/slow_page_test.cpp, which fails without the fix.
