# While etcd hung, a Mooncake sender failed sound transfers to a peer of the release before

**Status:** fixed.

**Found by** independent testing of the fixes to the Mooncake engine.

**How it showed.** Each write that needed the peer's table gave -1, saying that the memory might have been registered after the call began.

**Cause.** An older peer cannot say that its name is safe, so the sender first waited half a second for etcd. Nor does it tell
[when it registered a buffer](mooncake-takes-registration-after-call.md), so its table counts only if it is read within that same half second.

**Fix.** The sender reads such a peer's table before it waits.

**Test.** `test_an_etcd_that_hangs_fails_no_transfer_to_an_engine_that_tells_no_times` in
bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
