# Redials of a fabric that passed no data kept cancelling the fallback's dial

**Status:** fixed.

**Found by** a rerun of [an earlier bug's](reissue-circles-fabric-never-fallback.md) reproducer.

**How it showed.** Five puts of five failed after 30 s, while a sound but longer fallback carried nothing.

**Cause.** With [one schedule](../one-dial-schedule.md), a lost connection begins a search, whose first handshake cancels the others.

**Fix.** The fallback waits for no leader while the fabric is on probation.

**Test.** `ARaceBehindAnyQueue.CancelsNoFallbackForAFabricThatHasPassedNoData` in tests/protocol. The older test's rig dials every lane, and so never searches.
