# On a ration, a mute fallback takes a turn before the one sound fabric lane

**Status:** fixed in part: it is rare, and left only where each endpoint has a peer of its own.

**Found by** independent testing of [the fix for a broken MTU](ration-misses-the-fallback-on-a-broken-mtu.md). 0.2.1 has it too, and that fix has probably made it more frequent.

**How it showed.** A node with 1,024 descriptors opened 511 endpoints to a peer 100 ms away, on busy cores. Two fabric lanes and the fallback connected and then passed nothing.
There were failures in 22 runs of 24, against 13 of 24 with that fix undone, and 5 of 8 with 0.2.1. Runs vary widely, and the control, with ample descriptors, had a few failures in four runs of nine.

Up to every endpoint also failed when an outage ended after 1.1 to 1.65 s with a mix of mute and sound lanes, with 0.2.1 too. At 50 ms, with one fabric lane and the fallback mute, outages of 1 s failed 138 to 389 endpoints, against 117 to 239 with 0.2.1, in five runs each. That was not traced, and has no test of its own.

**Cause**, by reading alone. With one descriptor, an endpoint tries lanes in turn, and a mute one takes a whole turn. After one such turn the fallback goes first, so the sound lane comes a turn later.
Whichever order is chosen, some set of mute lanes comes first. The fix was kept, since a fabric with a broken MTU beside a sound fallback is the likelier fault.

**In 0.4.** No endpoint fails while its peer [answers another](../one-search-for-a-peer.md) of the same node, and tests/scenes/few-descriptors-find-the-sound-lane requires that. Rations [are gone](../a-cache-of-connections.md). With 250 different peers and 500 descriptors, one run of three had one failure, which was not traced. [The old scenes](../requiring-the-old-scenes.md) has the method.
