# A silent flood fails many of the endpoints that a distant member opens at once

**Status:** fixed. A flood that replays an opening is [another matter](k14-stranger-blocks-new-connections.md).

**Found by** independent testing of the core.

**How it showed.** A third host kept 3,600 silent connections on each lane of a node with 1,024 descriptors. Of 250 new endpoints of a member 150 ms away, 155 to 186 failed. At 60 ms up to half did, and in one run none.

**Cause.** [In a flood](k14-stranger-blocks-new-connections.md), only a quarter of a lane's places, here 32, are safe for openings with a voucher. The rest of the burst is hurried like the flood, and turned away before its round trip is over.

**Fix.** In a flood, and for 2 s after, every opening with a voucher is spared for 500 ms. In eight runs none of the 250 failed.

Replays would use that to stop the backlog, and keep out near members too. So the time for which a voucher holds a place in vain adds to a doubt, which only time takes away. Once that is as if half of the places had been held for 500 ms, only the quarter is safe, as before.
Counting vouchers and not time was tried first. Members hang up spare dials too, which set it off, and up to 28 failed in a third of the runs.
Hellos do not make up for them, or a replayer could strike again after every few.

**Cost.** A replayer can stop a lane's backlog for 500 ms at a time, and about a twentieth of the time.

**Test.** `LongFloodTimed.GivesALongRoundTripToEachOfAMembersBurst` in tests/hostile/exhaustion_test.cpp, which fails without the fix, and `LongFlood.ButNotToReplaysForLong`, which fails without the doubt.
