# A standing fault used up a node's descriptors

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Under `stile fault drop --peer`, the socket of each redial was kept until the fault was cleared.

**Cause.** A connection lingers under a fault, so that its peer sees no hang-up. It did not watch its socket meanwhile.

**Fix.** It ends when the peer resets it.

**Test.** `AStandingFault.KeepsNoSocketThatItsPeerHasReset` in tests/node.
