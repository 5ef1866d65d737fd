# A check or an empty put froze `Grant::advanced_at()`

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** After a check of a whole grant, none of the eight puts that filled it counted as progress.

**Cause.** A piece of no bytes raised the furthest offset that had been reached.

**Fix.** Only bytes do.

**Test.** `Grants.NorIsACheck` in tests/node.
