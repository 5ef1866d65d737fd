# `stile ping` refused the printed address of a node with one lane

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** It said that the port must be a number.

**Cause.** It dropped the incarnation only from text with a comma.

**Fix.** It drops it from a lone lane too.

**Test.** `PrintedLines.PingTakesThePrintedAddressOfANodeWithOneLane` in tests/tools.
