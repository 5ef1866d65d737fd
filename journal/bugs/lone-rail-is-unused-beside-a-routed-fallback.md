# A host with one rail never used it toward a rank that preferred another

**Status:** fixed in part: if the peer lists more fallbacks than we have.

**Found by** an independent model that tested the operator's tools.

**How it showed.** When the sender's routed fallback went down, work got `peer_failed` though the rail that both had was sound. 0.3.0 fails too.

**Cause.** The peer lists that rail as a fallback. Only a node with two or more fabric lanes paired it by subnet or route before order could give it to our fallback.

**Fix.** So does a node with one, if that leaves a lane for each of its fallbacks.
Dropping the condition was tried first. On a routed network both lanes of a two-rail peer then left by our one rail, and failed with it, as an independent model that tried to break the fix found.

**What is left.** If such a peer has no true fallback and no router joins the networks, no lane works. The two cases look alike.

**Test.** `EveryLayout.PairsTheRailsThatSubnetsOrRoutesShow` in tests/ports now has layouts with one rail. 240 of them failed, and 36 are left, of which `PairingKnownIssue.ALoneRail…` shows one.
