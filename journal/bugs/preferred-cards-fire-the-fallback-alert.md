# `StileOnFallback` fired between ranks that preferred different cards

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** On a sound network, every byte went to the peer's fabric lane, and the alert fired for good.

**Cause.** It went by the kind of our own port, which `cards` had made a fallback. But it is the kind of the peer's lane that decides where bytes go.

**Fix.** `stile_fallback_sent_bytes_total` counts by the peer's lane, and the alert uses it where a node has it. To leave unpreferred cards out of the alert would have hidden the failure of a rank's own rail. The count is not in `Snapshot`, which would have changed the ABI.

**Test.** `RanksOnRails.CountBytesAsTheFallbacksByTheKindOfThePeersLane` in tests/ports, and "between ranks that prefer different cards" in tests/operations/alerts_test.yml.
