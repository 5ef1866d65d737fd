# A get of a node's clock was answered by the node that no longer had the address

**Status:** fixed.

**Found by** independent testing of the fixes to learning lanes.

**How it showed.** An address moved to another machine, while an endpoint that knew the old one was open. A new endpoint to that
address began with a get of `kNodeClock`. It gave the old node's clock, with `ok`, and stayed with that node.

**Cause.** Work may [borrow another endpoint's lanes](k27-endpoint-given-a-dead-lane.md) if its key is good at one node alone. That was assumed of
every key but the directory's, and every node has the clock's too.

**Fix.** No reserved key borrows lanes.

**Test.** `LearningTimed.AReadingOfTheClockWhichAnyNodeCouldGiveTakesNoSuchLanes` in tests/node/learning_test.cpp, which fails without the fix.
