# Out of descriptors, a node with under eight connections closed none of the idle ones

**Status:** fixed.

**Found by** independent testing of the C interface.

**How it showed.** The application used up the descriptors while the node had two idle peers. A third peer's add gave
`peer_failed`.

**Cause.** A sweep freed an eighth, rounded down. That was on purpose, to spare a peer when the limit had been lowered
and nothing could be reopened.

**Fix.** The eighth is rounded up. The other case is now recognised for what it is: nothing is closed while the limit is
below what the node holds.

**Test.** `ClosesIdleConnectionsForANewOneHoweverFewThereAre` in tests/tools/descriptor_budget_test.cpp, which fails
without the fix.
