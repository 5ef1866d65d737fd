# A peer that restarted with one card stops answering to its old address when another comes up renumbered

**Status:** open. It came with [the fix for a late starter that passed for a living peer](late-starter-passes-for-living-peer.md).

**Found by** independent testing of that fix.

**How it showed.** A peer restarted with only its second card, and was in use again. One more card then came up with a new address. Adds gave `peer_failed`, and resets, new endpoints and lookups all failed,
though the lane in use never changed. That breaks [promises 6 and 9](../../docs/promises.md). With the same addresses, or before the fix, all of them worked.
That fix's entry gives this as a cost only if most cards get new addresses. One is enough, and it strikes endpoints that are connected.

**Cause.** By reading: `was_sought` in src/lanes/identity.cpp asks that the node had at least half of the address's lanes. Why the open connection stopped working has not been traced.

**Fix.** Nothing has been tried yet.

**Test.** tests/known/late-starter-disowns-its-old-address, which is expected to fail.
