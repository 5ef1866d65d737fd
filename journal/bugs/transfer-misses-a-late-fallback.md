# A transfer fails at its deadline, though its fallback has just come back

**Status:** fixed. It came with [the new search](../the-new-search.md), and was never released.

**Found by** an independent model that tested that change.

**How it showed.** Every lane was cut, and only the fallback returned, 0.2 to 0.5 s before a deadline of 5 s. A push or an outbox's block gave `peer_failed`, where the old search succeeded.
That was so in 4 of 4 runs to a node of 0.4.0, and in 4 of 4 first contacts over 20 ms with datagrams.

**Cause.** The watch called every lane only as an endpoint's two seconds ended. In an outage that endpoint is the transfer's reset, whose two seconds need not end with the transfer's deadline. In between the lanes take turns, each about every 0.5 to 1 s.

**Fix.** `Recovery` tells the endpoint how much silence the first deadline has left, and the watch and the dialler make the same last call for that.

**Limits.** Deadlines within 400 ms of the last such call share it, so each lane is dialled as often as by the old search. There is none while the peer's machine answers through a queue.

**Test.** tests/scenes/transfer-finds-a-late-fallback, `AWatchedPeer.IsAskedAndDialledByEveryLaneAs*` and `AScriptedOutbox.HasItsPeerCalledAs*`.
