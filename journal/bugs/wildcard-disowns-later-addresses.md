# A node on wildcards disowned the addresses that its machine got after it had started

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** A node listened on `0.0.0.0` and advertised public addresses. Its cards then got their own, which a neighbour dialled while the first was cut off.
The endpoint got `peer_failed`, and each sound lane said that another node answered there.

**Cause.** Only a node with a lane on a card followed the machine's addresses. One on wildcards read them once, and judged by that reading whether it was the node sought.

**Fix.** It follows them too.

**Cost.** Such a node has one more thread, asleep, and two more descriptors.

**Test.** `Ports.ANodeOnWildcardsOwnsTheAddressesThatComeAfterItsStart` in tests/ports/link_state_test.cpp, which fails without the fix.
