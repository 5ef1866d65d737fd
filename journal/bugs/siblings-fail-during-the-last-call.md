# Endpoints failed while a sibling's last call was in its handshake

**Status:** fixed. It came with [the new search](../the-new-search.md), and was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** Twelve endpoints had a peer 50 ms away. After an outage of 1.5 s only the fallback came back, which passed no UDP. Two to seven of them failed.

**Cause.** One endpoint makes the last call for all, and only that one waited for its handshake.

**Fix.** The watch waits for all its members once the process has spoken in any handshake, within the same overtime.

**Test.** `AnEndpointThatLeavesTheLastCallToASibling.WaitsForItsHandshake` in tests/protocol/siblings_test.cpp.
