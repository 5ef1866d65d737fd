# A crowd that is very short of descriptors or of CPU can fail a living peer

**Status:** fixed in part: a few seeds fail a moment late, and a missed lane has not been ruled out.

**Found by** the simulator, once its endpoints [shared a peer](../one-search-for-a-peer.md). It has not been seen on sockets.

**How it showed.** One seed of 5,000 in `throng` weather, and two of 1,000 in `crush`, gave `peer_failed` beside a sound lane.

**Cause.** Not traced in full. In the first, 75 endpoints had 50 descriptors for a peer 250 ms away, and only the fallback worked. The speaker's dials wait in the same line as the rest, where waits of over a second were seen.

**Fix.** None was tried. The speaker could go to the head of that line.

**Test.** tests/known/throng-misses-a-sound-lane is expected to fail.

**In 0.4.** The three seeds above hold. Of 3,000 in `crush` weather none misses a lane, and 2471 fails 11 ms late. In `throng` weather 880 is late by under 1 ms, and too few were run to meet a missed lane, which was one in 5,000. [The old scenes](../requiring-the-old-scenes.md) has the method.
