# On a saturated node, one late burst put off the failure of all a peer's endpoints

**Status:** fixed.

**Found by** the history of a saturated node.

**How it showed.** In an outage that passed packets only inward, 52 endpoints failed after 2.95 s. One socket had received a retransmission a second into it.

**Cause.** While its thread lags, an endpoint waits two seconds from any sibling's answer, however old the question was.

**Fix.** An answer that ends a silence counts from its question, and leaves 200 ms for the next.

**Test.** `ALagWatch.LetsNoLateBurstPutOffASiblingsFailure` in tests/node.
