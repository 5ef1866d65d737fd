# A node that had started without a card refused its working endpoints once that card got another address

**Status:** fixed.

**Found by** independent testing of ports and discovery.

**How it showed.** A peer restarted before its first card had an address, and endpoints went on with it. The card then got a new one.
Every later connection was refused as "another node", and no reset helped.

**Cause.** The endpoints still sought the old address. The node answered to that only while it awaited a card. Its earlier
identities were tried too, but without the cards that they had awaited.

**Fix.** `was_sought` tries an earlier identity by both rules, for a socket that it had.

**Test.** `Addresses.APeerThatRestartedWithoutACardIsFollowedWhenThatGetsAnotherAddress` in tests/ports/identity_test.cpp, which fails without the fix.
