# `fi_enable` returned 0, and the next write to a living peer failed at once

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** `fi_enable` was called while the peer was still away, and again when it was back. The next write gave
`FI_EHOSTUNREACH` after 0.1 ms.

**Cause.** The first call issued an untagged reset, which failed after 2 s. That error stuck with no entry, so the
second call saw nothing to clear.

**Fix.** The reset is issued just ahead of the peer's next operation. If it fails, so does that operation, which has an
entry.

**Test.** `Recovery.EnablingWhileThePeerIsStillAwayLeavesNoErrorBehind` in tests/libfabric/recovery_test.cpp, which
fails without the fix.
