# A peer of 16 lanes that restarts without one card is locked out

**Status:** open. 0.2.0 took it; it came with [the need for evidence of death](paused-peer-is-taken-for-dead.md).

**Found by** independent testing of the core.

**How it showed.** A peer of 16 lanes was killed with an add in doubt, and restarted while one card had no address. The add and every reset gave `peer_failed`. With 15 lanes they gave `peer_restarted` and `ok`.

**Cause.** The host ids are in the room that a verdict's address leaves, and 16 lanes leave none.

**Why it stays.** With no host ids, the origin receives the same if the peer is paused and cut off, and its other cards have gone to a machine of the same name. A reset must not succeed there.
So only a longer verdict, in a new wire version, can fix it. That was not tried. Use at most 12 lanes, for which [every id fits](wide-peer-taken-for-dead.md).

**Test.** `AddressesTimed.KnownIssueAPeerOfSixteenLanesThatRestartsWithoutACardIsKeptOut` in tests/ports/identity_test.cpp is expected to fail.
