# A large put whose first page was slow failed after two seconds

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** The page in which a put began took 5 s to fault in, and the put gave `peer_failed`. With any other of its pages slow, it succeeded.

**Cause.** The first bytes of a payload come in the same read as its frame. They were copied to the region under the session's lock, so no probe was answered.

**Fix.** The session lets go of its lock for that copy (`Sockets::place`). Meanwhile the channel is marked as it is during a read, so a twin, a reset and `revoke()` wait for it. If it has been closed by then, the put does not count as applied.

**Cost.** One more release and taking of the session's lock for each such put, which has not been measured. The simulator makes this copy in one step, so it does not try what can happen during it.

**Test.** `ASlowPage.InWhichALargePutBeginsOnlyDelaysIt` in tests/faults/slow_page_test.cpp, which fails without the fix. `ASlowPage.InWhichALargePutBeginsKeepsBackAResetAndARevocation` guards what held before.
