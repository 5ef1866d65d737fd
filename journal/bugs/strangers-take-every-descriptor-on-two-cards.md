# On lanes bound to their cards, strangers got all of a node's descriptors

**Status:** fixed.

**Found by** independent testing of the node's security bounds.

**How it showed.** Silent connections that reached each lane both by its own card and by another had 1,007 of 1,024
descriptors, where half is the bound.

**Cause.** Such a lane has two listeners, and each took the lane's whole allowance.

**Fix.** They have half each, so a flood on one also leaves the other's places alone.

**Cost.** A crowd that comes by one card has half as many handshakes under way at once.

**Test.** `OneSubnet.StrangersWhoReachALaneByTwoCardsShareItsPlaces` in tests/ports/wiring_test.cpp, which fails without
the fix.
