# A target over its cap hung up on a distant peer before its first operation could arrive

**Status:** fixed.

**Found by** independent testing of long paths.

**How it showed.** With near peers keeping a target over `max_connections`, 14 of 15 adds from 80 ms away gave
`peer_failed`.

**Cause.** Idle meant 50 ms of silence, but after a welcome or an acknowledgement the origin cannot be heard for a round
trip.

**Fix.** A session that has brought nothing yet gets twice its handshake's time as well, which holds behind a relay too.
After that it gets twice TCP's round trip, and 2 s while a frame is half way across in either direction.

**Test.** `OverItsCap.ATargetGivesADistantPeerTimeForItsFirstOperationToArrive` in tests/hostile/crowd_test.cpp, which
fails without the fix.
