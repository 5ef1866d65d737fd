# After the origin had been stopped, one endpoint's failure failed another whose work had hardly waited

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** Two endpoints had work for a paused target, the second 1.6 s after the first. The origin was then stopped for 3 s. The second got `peer_failed` after 0.4 s in which the origin ran.

**Cause.** The shared verdict was dated by the first endpoint's clock, which had been moved on by the stop. It was compared with times of issue, which had not.

**Fix.** `PeerClock` remembers how far stops have moved it, and the verdict is dated without that.

**Test.** `ASharedVerdict.DoesNotCountTheOriginsOwnStop` in tests/faults/deadline_test.cpp, which fails without the fix.
