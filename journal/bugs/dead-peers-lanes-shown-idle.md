# After `peer_failed`, status, top and the metrics showed a dead peer's lanes as `idle`

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** The log said `down` for all four lanes, and `stile top` counted four `IDLE`.

**Cause.** The snapshot took `down` from the protocol's count of failed dials, which begins afresh when the endpoint fails.

**Fix.** The lanes are shown as `down` from the failure until one of them works again. `StilePortDown` would then have fired for
one dead peer among living ones that need only one lane, so it now takes off the peers that are down on every lane.

**Test.** `Metrics.ShowTheLanesOfAPeerThatHasFailedAsDownUntilItIsBack` in tests/tools/metrics_test.cpp, and "peers that have gone
are not a port, though the living ones need only one lane" in tests/operations/alerts_test.yml, which fail without the fix.
