# A late train could get under a quarter of its share of its node's link

**Status:** fixed.

**Found by** the gate, and traced by an independent audit of the tests.

**How it showed.** `Congestion.ByTrainsThatNeverEndStarvesNobody` failed about one run in 55: 16 blocks took the time of 375, where an even share gives 80 and the limit is 320.

**Cause.** On a slow route an endpoint kept to one connection. In its own node's full queue, a TCP connection whose window has been cut can stay small for good, and the train's share with it.

**Fix.** An endpoint keeps to one connection only while no other endpoint of its node has a backlog (`TrainCount`). Three connections do not all stay small. Shares are still TCP's, and not even. The simulator's machines count their trains in the same way.

**Cost.** Several trains out of one node lose more packets, and wake their targets for smaller reads.

**Test.** That test, unchanged; and `CrowdedLink.TrainsOutOfOneNodeEachUseAllTheirConnections` in tests/pushback/congestion_test.cpp, which fails every time without the fix.
