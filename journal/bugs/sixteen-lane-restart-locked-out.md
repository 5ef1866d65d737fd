# A peer of 16 lanes that restarts without one card is locked out

**Status:** fixed, where both ends are of 0.2.2 or later. 0.2.0 took it; it came with [the need for evidence of death](paused-peer-is-taken-for-dead.md).

**Found by** independent testing of the core.

**How it showed.** A peer of 16 lanes was killed with an add in doubt, and restarted while one card had no address. The add and every reset gave `peer_failed`. With 15 lanes they gave `peer_restarted` and `ok`.

**Cause.** The host ids are in the room that a verdict's address leaves, and 16 lanes leave none.

**Fix.** With no host ids, the origin receives the same if the peer is paused and cut off, and its other cards have gone to a machine of the same name. A reset must not succeed there, so the ids must be sent.
In wire version 8, a node of over 12 lanes follows its verdict with an [annex](../../docs/internals/protocol.md#admission) that has them all. With fewer lanes, only the version's number differs from 7.

**Cost.** Wire version 8, and 120 bytes in each such handshake. There is no further round trip.

**What is left.** A node of 0.2.1 neither sends nor reads an annex, so nothing can be done for it here.

**Test.** `AddressesTimed.APeerOfSixteenLanesThatRestartsWithoutACardIsTaken` in tests/ports/identity_test.cpp fails without the fix. `ManyLanes.*` in tests/lanes/handshake_test.cpp has the annex, older ends, damage and forgery.
