# A first contact takes 250 to 500 ms if its lane and the fallback are both dead

**Status:** open. It is a cost of [the new search](../the-new-search.md).

**Found by** the simulator, and an independent model that tested the new search on real processes.

**How it showed.** The old search took under 10 ms. With one of the two alive it takes 3.4 ms.

**Cause.** A first contact sends one dial and one question. If both are lost it cannot tell that from a queue, and the next question waits 250 ms.

**Not tried.** Asking the other lanes after 10 ms. That is three more questions for each contact behind a queue of unknown length, so measure it with `stile-fleet` first.

**Test.** `AFirstContactOnADeadLane.KnownIssueWaitsAQuarterOfASecond...` in tests/protocol/search_test.cpp.
