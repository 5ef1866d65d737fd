# A node whose first card was renumbered refused its peers on all its other lanes

**Status:** fixed.

**Found by** independent testing of nodes with several cards.

**How it showed.** Every new connection that sought the old address was told `another node answers at this
port`. Endpoints failed for good, with three lanes working.

**Cause.** The node compared the address that was sought with its present one alone. And an endpoint could not
move the lane that it had been given.

**Fix.** A node also answers to whatever names an address that it has had in this run, including one in
between if it gets an old one back. The endpoint then adopts the new lanes, the given one too.

**Test.** `Addresses.EndpointsFollowAPeerWhoseCardsAreRenumberedOneAfterAnother` and
`Addresses.APeerThatGetsItsOldAddressBackStillAnswersToTheOneInBetween` in tests/ports, which fail without the
fix.
