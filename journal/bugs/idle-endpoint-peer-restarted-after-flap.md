# An idle endpoint got `peer_restarted` from a living peer, a minute after a flap

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** The target's card lost carrier for 5 s while the endpoint was idle. Work issued between 50 s and five minutes later failed at once with `peer_restarted`, though the process and its region were the same.

**Cause.** The target aborted its connections, the resets could not leave, and it forgot the session 40 s later. The origin's connections still looked up, so it kept its era. Its work met a TCP reset, and the redial named a session that was gone.

**Fix.** The origin notes when its last new work left: the target had the session then or later. Work that finds the endpoint idle more than 30 s after that waits until a new probe or hello is answered (`Origin::doubt_session`). If the same process says that it does not know us, nothing has left yet, so a new era begins. That holds for any lost hang-up and any length of silence.

**Cost.** The first operation after 30 s of idleness takes one round trip more.

**Test.** `LongIdle.AnOriginThatHasBeenForgottenBeginsANewEraAndFailsNothing` in tests/protocol/origin_frames_test.cpp, which fails without the fix.
