# On a long way, lanes that answered and led nowhere hid a sound one

**Status:** fixed in part: the failures are, and were never released. The search is still slower there than that of 0.4.0.

**Found by** an independent model that tested two real processes on idle lanes, with a round trip of 50 ms.

| | 0.4.0 | Before | Now |
|---|---|---|---|
| Three lanes pass datagrams and no TCP | 0.37 s | 11 of 24 first contacts failed | None of 24; up to 1.4 s |
| The fabric drops large packets, and the fallback datagrams | 1.1 s | Every put failed after 30 s | None of 12; 2.0 s if connected, or else up to 3.8 s |

**Causes.** In the first, the way was doubtful, so only one lane was asked, and its answers earned dials of that lane alone. Each of those cancelled the blind dial of another lane, however young.
In the second, the endpoint kept to one lane for sixteen round trips after each dial. It replaced its connection sooner than that, so it never looked at the fabric as a whole.

**Fix.** If two dials are lost on a way that has neither lost nor delayed a question, the untried lanes are all dialled. A blind dial is spared for 500 ms, unless the machine is known to be behind a queue.
And the time on one lane runs from the first answer that moved no work.

**What is left.** Both take longer than the second that a failover should. On a doubtful way a question waits up to a second.

**Test.** `AFirstContactOnALongWay.*`.
