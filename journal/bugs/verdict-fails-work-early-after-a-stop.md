# After the origin had been stopped, one endpoint's failure failed another up to 80 ms early

**Status:** fixed.

**Found by** independent testing of [the earlier fix](verdict-counts-the-origins-own-stop.md).

**How it showed.** Two endpoints gave a paused target work, 85 ms apart, and the origin was stopped for half a second. The second got `peer_failed` after 1.92 s in which the origin ran.

**Cause.** A shared verdict takes in work that is up to 100 ms younger, once that too has waited its two seconds. That wait was measured by the wall clock, with the stop in it.

**Fix.** The verdict carries the length of the stop, and `PeerBoard::verdict` leaves it out.

**Test.** `ASharedVerdict.NorForWorkThatIsOnlyALittleYounger` in tests/faults/deadline_test.cpp, which fails without the fix.
