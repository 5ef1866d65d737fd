# A large put whose first page is slow fails after two seconds

**Status:** fixed, as [for a small put](small-put-fails-on-a-slow-page.md), and by the same change. An earlier fix was undone.

**Found by** independent testing of the core.

**How it showed.** The page in which a put began took 5 s to fault in, and the put gave `peer_failed`. With any other of its pages slow, it succeeded.

**Cause.** The first bytes of a payload come in the same read as its frame. They are copied to the region under the session's lock, as [a small put](small-put-fails-on-a-slow-page.md) is, so no probe is answered.

**What was tried.** The session let go of its lock for that copy, with the channel marked as it is during a read. That cured it. But it let other calls into the middle of a step of the protocol,
which the simulator cannot do, so nothing would have guarded order there.

**Test.** `ASlowPage.OnlyDelaysAnEndpointWhoseSmallPutMeetsItOrWhoseLargePutBeginsInIt` in tests/faults/slow_page_test.cpp, which fails without the fix.
