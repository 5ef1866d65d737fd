# A get of a node's clock borrowed lanes, and was answered by the node that had lost the address

**Status:** fixed.

**Found by** independent testing of [borrowed lanes](k27-endpoint-given-a-dead-lane.md), as a regression from them.

**How it showed.** An address had moved to another machine, and ARP was stale. A new endpoint that began with a get of `kNodeClock` got the old machine's clock.

**Cause.** Any key but the directory's was taken to be good at one node alone.

**Fix.** Lanes are no longer borrowed.

**Test.** `Learning.AGetThatAnyNodeCouldAnswerDoesNotGoByAnotherEndpointsLanes` in tests/node/learning_test.cpp.
