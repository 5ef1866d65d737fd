# Endpoint ids that collide kept a core busy, and the sweeper from its deadlines

**Status:** fixed.

**Found by** independent testing of the node's security bounds.

**How it showed.** A member said hello as 85,300 endpoints whose ids were multiples of 172,933. The agent then used a
whole core, and neither hung up on a stuck endpoint nor forgot the departed.

**Cause.** Sessions were in a hash table, under an id that the peer chooses and that is its own hash.

**Fix.** They are in a tree. The other hash tables have keys that the node chooses.

**Test.** `Sessions.IdsThatAreChosenToCollideCostNoMoreThanOthers` in tests/node/roster_test.cpp, which fails without
the fix.
