# A living node went on announcing an address that it had given up, so its own address led to another agent

**Status:** fixed. It came with [the fix for two agents that exchange addresses](two-agents-swap-addresses-stay-down.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** A node's first address moved to the card of another agent on its machine. Most lookups by the node's current address then gave the other agent's handle.
An agent that was started there with the node's name also took that name at once, since it had a socket of the holder's.

**Cause.** The lane gave up its listener, but stayed in the node's address.

**Fix.** It leaves the address too. A node must have one, so its last lane keeps its listener until it has somewhere new to listen.

**Test.** `Ports.AnAddressThatMovesToAnotherNodesCardIsAnnouncedByThatOneAlone` in tests/ports/link_state_test.cpp, which fails without the fix.
