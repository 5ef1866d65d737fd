# A peer that restarted during a Mooncake lookup could never be reached again

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** Every later probe and transfer gave -1.

**Cause.** The search took the key of the peer's standing from the old process, and its table from the new one. Later searches kept that record.

**Fix.** A search fails with `PeerRestarted` unless both are of one process.

**Test.** `ARestartDuringASearchFailsItAndNotEveryLaterCall` in tests/mooncake/engine_test.cpp.
