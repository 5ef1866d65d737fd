# A node on wildcards disowned its address once the first card had lost its own

**Status:** fixed in part, by [pinning an endpoint to one process](../who-may-answer.md): it is left only for work that has neither the peer's present address nor a handle of it. What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of that fix.

**How it showed.** A node listened on `0.0.0.0` and advertised a public address. Its first card lost its address, and a neighbour then dialled all four cards' addresses. It got `peer_failed`, though three lanes were sound.

**Cause.** The node judged by the addresses that its machine had at that moment. A node with lanes on cards also answers to those that it once had.

**Fix.** It remembers its machine's addresses as they were before each loss: the first time, and the last fifteen. A lost address counts if the machine had it together with the one that was dialled, so that two which came and went apart do not add up to another node's address.

**What is left.** Such a node sees the same as one whose old first address has gone to another node, whose second address has then come here. To answer would take that node's lookups, so the rule stays.

**Test.** `Ports.ANodeOnWildcardsStillAnswersToAnAddressWhoseFirstLaneItHasLost` in tests/ports/link_state_test.cpp, which fails without the fix, and `AHost.*` there. `LostAddressTimed.KnownIssueTypedTextThatBeginsWithItDoesNotMatch` in tests/ports/identity_test.cpp is expected to fail.
