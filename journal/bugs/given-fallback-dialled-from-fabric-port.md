# A routed fallback that was given alone was dialled only from a fabric port

**Status:** fixed.

**Found by** independent testing of nodes with several cards.

**How it showed.** `connect` and `lookup` of the peer's management `host:port` gave `peer_failed` while its
first fabric port was down.

**Cause.** A lone lane in none of our subnets was paired with our first fabric port, so the answers came back
over that rail.

**Fix.** Until the peer has told its lanes, such a lane is dialled from each of our ports, as `resolve`
already did (`PeerLanes::guess`).

**Cost.** A first contact by a routed port makes a dial for each port of ours, and may need a second
handshake.

**Test.** `Addresses.ARoutedFallbackThatIsGivenAloneNeedsNoFabricPort` in tests/ports, which fails without the
fix.
