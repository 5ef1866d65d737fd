# Small departed endpoints could take a third more than their bound

**Status:** fixed.

**Found by** measuring each bound in docs/security.md.

**How it showed.** A session that had done nothing was charged 1,088 bytes of the 512 MiB, and took 1,437.

**Cause.** Its lanes, and its entries in the roster and among the accounts for held operations, were not counted. Nor were the
lists of its connections, or the puts that it had begun.

**Fix.** They are.

**Test.** `Sessions.TheSmallestAreChargedAllThatTheyTake` in tests/node/roster_test.cpp, which fails without the fix.
tests/hostile/bounds_test.cpp measures the other bounds. They held, but the document had left out what a connection's buffers can
take, and had promised small held puts the same two seconds as large ones.
