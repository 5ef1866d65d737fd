# An idle origin that was paused for a minute got `peer_restarted` from a target at its connection cap

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** 37 of 96 origins that were stopped while the target closed their idle connections failed their next add with `peer_restarted`.

**Cause.** As in [the flap](idle-endpoint-peer-restarted-after-flap.md), but the hang-ups waited unread in the origin's own sockets, and the add was taken in before them.

**Fix.** The same. The 30 s count from when work left, and not from when its answer was read, since an answer too may have waited out the pause.

**Test.** `LongIdle.AnAcknowledgementThatWaitedOutOurPauseDoesNotShowThatWeAreStillKnown` in tests/protocol/origin_frames_test.cpp, which fails without the fix.
