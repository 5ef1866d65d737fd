# With `cards`, a routed fallback was dialled from a rail, or not at all

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** If the hosts had different numbers of rails, or only one set `cards`, an outage of the fabric gave `peer_failed` while the management network worked.

**Cause.** Pairing by order made one kind of true fallbacks and of rails that the rank does not prefer.

**Fix.** Our true fallback chooses before those rails do, and shares any fallback that is left over. An address does not say which fallbacks are true ones, so it goes by its routes and its place in the list. That has a cost where neither subnets nor routes show the rails, and only we have a true fallback: it takes the peer's last unpreferred rail, which order used to pair.

**Test.** `EveryLayout.PairsTheManagementNetwork` in tests/ports.
