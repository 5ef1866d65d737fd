# Writes landed after a drain had succeeded, from a node that was saying goodbye

**Status:** fixed. No release had it.

**Found by** an independent model that tried to break the fixes of drains.

**How it showed.** A C++ sender with a backlog owed goodbyes to two nodes, of which one was paused. It destroyed its node. The other's drain succeeded, and about 170 more blocks landed there.

**Cause.** The node said goodbye before it closed its endpoints, and they worked on for the second that it waited. And the drain took any one session without a connection for the sender's hang-up.

**Fix.** A node closes its endpoints first. A goodbye counts only once none of that process's connections is left, and TCP is asked about those that are.

**Cost.** A half-open connection puts off the end of a drain until TCP has given it up.

**Test.** `Maintenance.ANodeHasClosedItsEndpointsBeforeItSaysGoodbye` and `AMuteSender.ButIsUntilItsLastConnectionHasEnded` in tests/operations.
