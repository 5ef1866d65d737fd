# The history's client missed a busy node's reads

**Status:** fixed. It was a bug of the test.

**Found by** [a trace](../the-last-quarter-second.md) of `history.EveryPromiseHoldsOnASaturatedNode`, which failed by chance.

**How it showed.** A blip lost an answer just before an outage one way, and TCP repeated it about 100 ms into that. The rule counts the two seconds from the last read. But the history had no record of this one, so the wait seemed longer by as much.

**Cause.** The client asked the kernel about descriptors until it had met 64 unused ones in a row. A node that has many sockets [moves them above 1,023](../../docs/internals/descriptors.md), beyond such a gap. That was half of the saturated node's.

**Fix.** The client looks at all up to 1,024 and 64 more, and from there as before. No rule or limit has changed.

**Test.** None of its own. In a trace, reads of sockets below 300 were all recorded, and those above 1,023 never.
