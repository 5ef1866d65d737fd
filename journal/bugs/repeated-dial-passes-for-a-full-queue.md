# After an outage, a dial that TCP had repeated passed for a queue of 890 ms

**Status:** fixed. It came with [the new search](../the-new-search.md), and was never released.

**Found by** tracing the watch through the history of a saturated node.

**How it showed.** After four of eight outages of 1.5 s, a machine's way was taken to be full, on a link with no queue. That lasted until the next dial or datagram was timed, which took up to 0.5 s there. On a full way the first question waits 1.4 s. No rule of that run was seen to break.

**Cause.** If the answer to a SYN is lost, the kernel's first measure includes the second that TCP waited. So a measure of a second or more was ignored. But a busy thread reads it only after the next one, and the kernel's mean is then seven eighths of the first.

**Fix.** A connect is timed by the least of the kernel's measures.

**Test.** `ADialWhoseAnswerWasLost.*` in tests/lanes, in which the mean is 890 ms. It tests the measure, and not that the dial uses it.
