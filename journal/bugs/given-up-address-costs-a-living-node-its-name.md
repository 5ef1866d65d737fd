# A living node that had given up a moved address lost its name to an agent that listened there

**Status:** fixed. It came with [the fix for two agents that exchange addresses](two-agents-swap-addresses-stay-down.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** One address of a named agent moved to a spare card. A second agent, started there with the same name, had it at once and for good.

**Cause.** To listen on a socket in the holder's entry is taken as proof that the holder is dead, and [the socket stayed in its entry](given-up-address-leads-to-a-neighbour.md).

**Fix.** The socket leaves the node's address, and so its entry at the next renewal, as when a card is renumbered.

**Test.** That of the other bug.
