# A reset failed for good if a peer restarted with all its ports but the first

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Resets and `resolve` gave `peer_failed`, though three lanes of four led to the successor.

**Cause.** A node answered to an address only if it had the first lane, or all of them.

**Fix.** It also answers if it has more than half of the lanes, at least two, and all of their hosts. Such a successor is only presumed, so it gets no call until the application names it.

**Test.** `APeerThatRestarts.IsFoundWithAllItsPortsButTheFirst` in tests/node.
