# A transfer fails at its deadline, though its fallback has just come back

**Status:** open. It came with [the new search](../the-new-search.md).

**Found by** an independent model that tested that change.

**How it shows.** Every lane is cut, and only the fallback returns, 0.2 to 0.5 s before a deadline of 5 s. A push or an outbox's block gives `peer_failed`, where the old search succeeded.
That was so in 4 of 4 runs to a node of 0.4.0, and in 4 of 4 first contacts over 20 ms with datagrams. With datagrams and no delay it took a return in the last 0.2 s.

**Cause.** The watch calls every lane only as an endpoint's two seconds end. In an outage that endpoint is the transfer's reset, whose two seconds need not end with the transfer's deadline. In between the lanes take turns, each about every 0.5 to 1 s. The old search dialled each every 0.4 s.

**What would cure it.** Give the watch the earliest deadline of the endpoint's transfers, and end one only after a call that left at that deadline. It has not been tried.

**Test.** tests/known/transfer-misses-a-late-fallback, which is expected to fail.
