# A busy endpoint never learnt its peer's new address, if the fallback was hung up to bring the news

**Status:** fixed.

**Found by** independent testing of ports and discovery.

**How it showed.** A card was renumbered under 40 busy endpoints. A few kept the old address, and gave `peer_failed` when that card
was the only one left.

**Cause.** A node hangs up one connection of each endpoint, so that the next handshake tells the new address, and counts the endpoint
as told. But a fallback is not dialled again while the fabric works.

**Fix.** Hanging up a fallback no longer counts, so a fabric lane is hung up too, unless a handshake has come first. Hanging up one lane
after another until one comes would cut off an endpoint that cannot make new connections.

**Cost.** Such an endpoint may lose two connections where it lost one.

**Test.** `AddressesTimed.ANewAddressReachesAnEndpointThoughItsFallbackIsHungUpFirst` in tests/ports/identity_test.cpp, which fails without the fix.
