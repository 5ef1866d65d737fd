# A refused put froze a grant's `advanced_at`

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** Later puts no longer moved it.

**Cause.** Progress was recorded before the range was checked.

**Fix.** The range is checked first.

**Test.** `Grants.ARefusedPutIsNoProgressAndHidesNone` in tests/node.
