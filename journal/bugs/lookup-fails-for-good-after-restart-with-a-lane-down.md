# With one lane down, a lookup never recovered from a restart

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** The reset succeeded, and every lookup by the endpoint's address gave `peer_restarted`.

**Cause.** Each lookup opens a new endpoint, which waits for the process that the address names while any lane is silent.

**Fix.** It asks the successor that an open endpoint with that address and incarnation has been reset to, unless that is only presumed, or another endpoint still works with the named process.

**Test.** `APeerThatRestarts.IsLookedUpAfterAResetThoughALaneIsDark` in tests/node.
