# Beside trains, short work stood still for two seconds when the fabric fell silent

**Status:** fixed. It was never released.

**Found by** `history.EveryPromiseHoldsOnCongestedLinks` under ASan, once in CI.

**How it showed.** The whole fabric fell silent half a second after a total outage, and a reset took 1,975 ms to reach the fallback. The limit there is 1,750 ms.
That run's history was not kept. Its two episodes were then dealt again and again, with a trace, and resets stood still for the reasons below.

**Cause.** Trains overflow any short queue, so the way counted as [full](../../docs/internals/watch.md). The rules for that were made for a link that dials themselves have jammed.

1. An endpoint could ask only once its watch had had no sign for a while. Siblings that had reached the fallback gave signs all the time. So it waited for a gap in those, or for the watch's one blind dial in two seconds.
2. Once answered it rested 50 to 100 ms for each endpoint at work, and an outage puts them all to work.
3. If the queue lost its question, nobody asked again.

**Fix.** The first two now need a way that is *narrow* too: one dial by each waiting endpoint would add over a fortieth to what that machine has carried in the last ten seconds or so.
A search whose questions were all lost asks again if the watch has had a sign. The first change leaves every scene of `stile-fleet` as it was, to the digit.

| The longest standstill of an episode | Episodes | Median | Longest |
|---|---|---|---|
| Before | 16 | 860 ms | 1,485 ms |
| Under ASan, with every full way narrow as before | 9 | 973 ms | 1,360 ms |
| After | 20 | 440 ms | 849 ms |
| After, under ASan | 10 | 450 ms | 615 ms |

None of those before reached CI's 1,975 ms.

**Considered.** The node's present rate is known already, and would have needed no new count. But it is nothing after an outage, which is CI's case, and trains to one machine would lift the restraint on a jammed one.
To call such a way merely queued would have changed its verdicts too.

**What is left.** On a narrow way, or behind a queue of 300 ms, the first two still hold.

**Test.** `AFirstContactBesideTrains.*`.
