# An endpoint that cannot get through where its siblings do fails after 30 s

**Status:** open.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** One endpoint cannot reach a peer that keeps answering others of its node, as when a firewall drops only new connections. It gets `peer_failed` after 30 s, not two.

**Cause.** A sibling's answer shows that a lane works, and so counts for all. That was so only on a lagging thread until [one search for a peer](../one-search-for-a-peer.md).

**Fix.** None. A dial that is dropped for good looks like one that a full link or backlog has dropped, and to fail those is worse.

**Test.** `ASeeker.KnownIssueIfItAloneNeverGetsThroughItFailsOnlyAfterThirtySeconds` in tests/protocol/seeker_test.cpp.

**With the watch.** It is unchanged. The test is now `AnEndpointWithSiblings.KnownIssueIfItAloneNeverGetsThrough...` in tests/protocol/siblings_test.cpp.
