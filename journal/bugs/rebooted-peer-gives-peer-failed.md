# An endpoint that meets a rebooted peer on its first lane alone gives `peer_failed` after two seconds, not `peer_restarted` at once

**Status:** open. It is the price of [the fix for a first address that moves](busy-endpoint-deserts-living-peer.md).

**Found by** independent testing of that fix.

**How it showed.** A peer's machine lost power while the endpoint was idle. It came back with its first address, and its other cards had new ones, or were not up yet.
The next put gave `peer_failed` after 2.0 s in every run, against [promise 7](../../docs/promises.md). With the same addresses, or before that fix, it gave `peer_restarted` within 10 ms.
One `reset()` then succeeds at the new process, so the caller learns of the restart only when an old handle is rejected.

**Cause.** `PeerLanes::vet_successor` refuses the newcomer while any other connection counts as up. Those to addresses that nobody has are never reset.

**What was tried.** Nothing yet. If the deadline passes with a newcomer refused on the first lane, and the peer has not been heard since, the error could be `peer_restarted`.
That would still take the two seconds, and would be wrong of a peer that has lost the address and is only paused.

**Test.** None yet.
