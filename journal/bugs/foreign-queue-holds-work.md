# A queue that others keep holds work for healthy and dead peers

**Status:** fixed for a node that has little to do.

**Found by** an independent model that tested a node beside foreign traffic, before admission was released.

**How it shows.** One host with eight ranks is behind a standing queue of 300 ms that loses nothing. A sender keeps a block and a first contact under way to each.
Its first contact with a healthy peer on another host took up to 8.8 s, and work for dead peers failed after 3 to 28 s.

**Cause.** Eight ranks were witnesses enough, so the window fell to one, and the queue did not care. Everybody then waited in one line.

**Fix.** A limit needs lost dials or over twelve pieces of work, and applies only to machines that have been slow. A peer that says nothing lets three more start.
The same scene now gives 17 ms and 2.02 s. With the queue on the sender's own link, dead peers fail after 2.02 s too.

**What is left.** A node with over twelve blocks in first contacts behind such a queue is still limited, for those machines. So is one whose packets are lost for another reason on a lane that works. [Connected trains never are](../the-clock-is-the-peers.md).

**Test.** `AQueueThatOthersKeep.*` in tests/protocol/bottleneck_test.cpp, and `ANode.*` in admission_test.cpp.
