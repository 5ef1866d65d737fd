# An operation of no bytes reported success from a dead peer

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** 3 s after the peer was killed, `fi_read`, `fi_write` and `fi_atomic` of length 0 completed with
success.

**Cause.** A flush stood in for an operation with no parts, and a flush never leaves the origin.

**Fix.** It is a `ping()`. As with verbs, its key is not looked at.

**Cost.** It takes a round trip.

**Test.** `Errors.AnOperationOfNoBytesSucceedsOnlyIfThePeerAnswers` in tests/libfabric/error_test.cpp, which fails
without the fix.
