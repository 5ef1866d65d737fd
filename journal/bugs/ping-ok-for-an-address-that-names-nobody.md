# `stile ping` called lanes ok at an address with which every endpoint failed

**Status:** fixed. It came with [the fix for slow lanes](ping-fails-a-slow-lane-with-little-room.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** The address was some of a node's lanes, without its first, and one of them was no longer the node's. `ping` printed `ok` and exited 0, while an endpoint gave `peer_failed`.

**Cause.** Each lane sought the peer by that lane and the first that was given. The node had both, which is enough for an address of those two, but not for the whole.

**Fix.** When the lanes have been tried, and any works, an endpoint with the whole address pings once. If that fails, so do they, each with that endpoint's reason.

**Cost.** One more connection a lane. The lines are printed together at the end, and such an address takes two seconds more.

**Test.** `Ping.FailsTheLanesOfAnAddressThatNamesNobody` in tests/tools/ping_test.cpp, which fails without the fix.
