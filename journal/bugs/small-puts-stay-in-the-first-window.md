# Small puts stayed in a window of 64 KiB for good

**Status:** fixed. No release had it.

**Found by** an independent model that tested the budget for repeats.

**How it showed.** A node kept 16 batches of 20 kB going, in pieces of 16 bytes, with no fault. At a round trip of 20 ms it finished 58 a second, where ea3e00eb finished 651. At 5 and 50 ms it was a tenth too. Pieces of 256 bytes escaped.

**Cause.** [The limit on puts](../a-budget-for-repeats.md#the-first-window) is one piece until a lane has proved a rate, and only a whole piece on one lane proved any. A bundle of small puts ends just short of that, the lanes share the limit, and it counts an inline payload twice. So it prevented the sample that would have lifted it.

A test of atomics shows that they were not held. By reading, gets in flight counted against the limit as well, so a small put behind large gets waited for nearly all of them.

**Fix.** A smaller backlog proves a rate too, while it is near what the limit lets a lane have (src/protocol/multipath/put_limit.hpp). It does not speak for the node. Replies to gets take no room from puts. That scene now finishes 720.

**Cost.** A token bucket that lets a few kilobytes through at once can now lift the limit, where that took a whole piece. A node's first large push still takes a few more round trips than on ea3e00eb.
The benchmark's `kill` scenario strands a burst with no acknowledgement, so it now opens the window with another first.

**Test.** `AFirstWindow.OpensForSmallPuts` in tests/protocol.
