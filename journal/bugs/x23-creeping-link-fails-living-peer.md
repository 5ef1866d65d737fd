# On a link of 2 Mbit/s or less with a deep queue, a living peer can be failed

**Status:** open.

**Found by** the simulator, whose rates were then [raised until it passed](../writes-that-expire.md). An independent model that audited the tests found that. Real runs at 1 Mbit/s were slow, but did not fail.

**How it showed.** At 0.5 to 2 Mbit/s for each origin, with no fault, 136 of 600 seeds gave `peer_failed`, and in 72 the work stood still. Nearly all had a link of 1 Mbit/s or less.

**Cause.** The link's queue holds 128 KiB and up to 400 ms besides, and one block fills it. At 0.5 Mbit/s that is over two seconds, so no question is answered in time. At 1 Mbit/s one lost packet is enough.

**Fix.** None was tried. The sender would have to keep that queue short from its first block on, as by credit from the receiver.

**Test.** tests/known/creeping-link-fails-living-peer runs those rates again, as `creep` weather, and is expected to fail. In `crawl` weather standstills are now checked, with time allowed for one retransmission through the full queue.
