# On a lagging thread, an endpoint that cannot get through fails after 30 s

**Status:** open. It is inferred, and has not been seen.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** An I/O thread lags, and one endpoint cannot reach a peer that its siblings do. It gets `peer_failed` after 30 s, where two are promised.

**Cause.** While the thread lags, a sibling's answer counts for all of a peer's endpoints. That is [what keeps them from failing](../dialling-on-a-saturated-node.md) a living peer.

**Fix.** None was tried.

**Test.** None yet. The simulator's endpoints share no peers.
