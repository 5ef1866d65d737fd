# A node that resumed was buried under its peers' abandoned dials

**Status:** fixed.

**Found by** an independent model that tested clients' records.

**How it showed.** Eight nodes on one core resumed after 25 s, 0.2 s before the deadline of a put to each. All the puts failed.

**Cause.** The kernel of a stopped process goes on connecting, and keeps each dial even after its reset. Every backlog was full of those.

**Fix.** The listener skips them. That alone was not enough, since accepting and closing is most of the cost. So a node also dials a port ever more seldom while it connects and says nothing. Many sending nodes can still fill a backlog, which takes about 50 ms a port to clear.

**Test.** `Rivals.ToAStoppedProcessDoNotFillItsBacklog` in tests/node.
