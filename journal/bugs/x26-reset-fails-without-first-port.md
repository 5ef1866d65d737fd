# A reset failed for good if a peer restarted with all its ports but the first

**Status:** open.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Resets and `resolve` gave `peer_failed`, though three lanes of four led to the successor.

**Cause.** A node answered to an address only if it had the first lane, or all of them.

**What was tried.** A node also answered if it had more than half of the lanes, at least two, and all of their hosts. That [gave wrong answers](neighbour-with-most-ports-answers-lookup.md), and was undone.
A neighbour that has been given those ports looks the same in every way, even once the first port refuses. Redirect the endpoint to the new address, or use a name.

**Test.** `APeerThatRestarts.KnownIssueIsNotFoundWithAllItsPortsButTheFirst` in tests/node is expected to fail.
