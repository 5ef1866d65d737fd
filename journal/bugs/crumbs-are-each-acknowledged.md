# With bundles far smaller than a piece, a target said so much that its origin hung up

**Status:** fixed. No setting that a user has could bring it about.

**Found by** the simulator, in one seed of a million.

**How it showed.** The origin closed a sound connection, as it does one whose target speaks far more than it has been asked.

**Cause.** In the middle of a bundle the target acknowledges once two bundles' worth has come since its last report. But a report is due only after a piece, so with tiny bundles every read was acknowledged until then.

**Fix.** It waits for a piece too.

**Test.** `APieceThatComesInCrumbs.*` in tests/protocol/target_frames_test.cpp, which fails without the fix.
