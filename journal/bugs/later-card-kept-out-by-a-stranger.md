# A peer that has started with only a later card is kept out while another machine has its first address

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of that fix.

**How it showed.** A peer started with only its fallback. Its first address had gone to a machine that ran no node. A new endpoint was given the peer's usual address, and got `peer_failed`, as did its resets.

**Cause.** A refusal at an address that the node lacks shows that some machine is there, and that is taken to be the peer's.

**Why it stays.** The origin receives the same if the peer is dead, its machine refuses, and a neighbour has been given its later address. Taking the node then gave the neighbour's value for a `lookup`, which is worse. A bare address holds nothing to tell the two by.
The peer's present address reaches it.

**Test.** `AddressesTimed.KnownIssueAPeerWithOnlyALaterCardIsKeptOutByWhoeverHasItsFirstAddress` in tests/ports/identity_test.cpp is expected to fail. `TakenSecondLaneTimed.NorForADeadOneWhoseMachineRefuses` is the other case.
