# An endpoint that was given one port could not reach its peer after a restart without that card

**Status:** fixed.

**Found by** independent testing of nodes with several cards.

**How it showed.** It gave `peer_failed`, and again after a reset, though it had learnt three other lanes that
worked.

**Cause.** It went on seeking the one port that it was given, which the peer no longer had.

**Fix.** On its other lanes it seeks the address that it has learnt. A node that lacks cards also answers to
an address whose unknown lanes have the TCP ports of those that it is waiting for, so the address may itself
be from when another card was missing.

**Test.** `Addresses.AnEndpointGivenOneLaneReachesAPeerThatRestartsWithoutThatCard` and
`Addresses.AnAddressThatLacksOneCardNamesAPeerThatRestartsWithoutAnother` in tests/ports, which fail without
the fix.
