# Several senders to one GPU pool stalled its node

**Status:** fixed. It has run only on the stand-in driver.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** Eight senders took over 22 s together, and 0.6 s in turn.

**Cause.** The ledger walked every copy whenever one began or ended.

**Fix.** It counts copies by ticket, so the oldest is known at once.

**Test.** `LedgersTimed.ACopyTakesNoLongerForTheNumberUnderWay` in tests/node.
