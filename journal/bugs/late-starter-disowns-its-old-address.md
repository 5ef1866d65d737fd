# A peer that restarted with one card stops answering to its old address when another comes up renumbered

**Status:** fixed in part, by [pinning an endpoint to one process](../who-may-answer.md): it is left only for work that has neither the peer's present address nor a handle of it. What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of that fix.

**How it showed.** A peer restarted with only its second card, and was in use again. One more card then came up with a new address. Adds gave `peer_failed`, and resets, new endpoints and lookups all failed,
though the lane in use never changed. That breaks [promises 6 and 9](../../docs/promises.md). With the same addresses, or before the fix, all of them worked.
That fix's entry gives this as a cost only if most cards get new addresses. One is enough, and it strikes endpoints that are connected.

**Cause.** `was_sought` in src/lanes/identity.cpp asks that the node had at least half of the address's lanes. A node with a new address hangs up so that its peers learn of it, and it then refused the redial.

**Fix.** An endpoint that has met a process which its address does not name outright asks, at that process's lanes, for whoever has the lane. It then takes that very process and no other. If another answers, the lane is dialled again in the usual way.

**Cost.** One more dial a lane, when such a peer restarts. An endpoint that has [mistaken a late starter for its peer](late-starter-passes-for-living-peer.md) stays with it, until it is replaced or redirected.

**What is left.** To a new endpoint, the node has one later lane of the address and others that are not in it. So has a neighbour that was given that one address, and to take it is a wrong answer.

**Test.** `LateStarterTimed.*` in tests/ports/identity_test.cpp. Three fail without the fix, and `KnownIssueANewEndpointDoesNotReachItByItsOldAddress` is expected to fail.
