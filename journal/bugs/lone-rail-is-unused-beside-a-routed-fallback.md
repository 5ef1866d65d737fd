# A host with one rail never used it toward a rank that preferred another

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** When the sender's routed fallback went down, work got `peer_failed` though the rail that both had was sound. 0.3.0 fails too.

**Cause.** The peer lists that rail as a fallback. Only a node with two or more fabric lanes paired it by subnet or route before order could give it to our fallback.

**Fix.** That condition is gone.

**Test.** `EveryLayout.PairsTheRailsThatSubnetsOrRoutesShow` in tests/ports now has layouts with one rail. 240 of them failed.
