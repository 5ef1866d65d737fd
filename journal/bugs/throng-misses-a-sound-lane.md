# A crowd that is very short of descriptors or of CPU can fail a living peer

**Status:** open.

**Found by** the simulator, once its endpoints [shared a peer](../one-search-for-a-peer.md). It has not been seen on sockets.

**How it showed.** One seed of 5,000 in `throng` weather, and two of 1,000 in `crush`, gave `peer_failed` beside a sound lane.

**Cause.** Not traced in full. In the first, 75 endpoints had 50 descriptors for a peer 250 ms away, and only the fallback worked. The speaker's dials wait in the same line as the rest, where waits of over a second were seen.

**Fix.** None was tried. The speaker could go to the head of that line.

**Test.** tests/known/throng-misses-a-sound-lane is expected to fail.
