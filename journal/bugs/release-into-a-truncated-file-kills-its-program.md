# A release into a truncated file killed an attached program

**Status:** fixed. It was caused by the fix that records releases in the file, and was never released.

**Found by** the gate.

**How it showed.** A program dropped a block after its agent's file had been truncated, and died of `SIGBUS`.

**Cause.** The store was guarded, but only a node's first region installed the guard's handler.

**Fix.** To attach installs it too.

**Test.** `Truncation.OfTheTableOfSlotsFailsAnEmptyBlockAndSparesTheAgent` in tests/inbox.
