# In an exit handler, each Mooncake transfer waited two seconds for an etcd that hung

**Status:** fixed.

**Found by** independent testing of the fixes to the Mooncake engine.

**How it showed.** Five writes from an `atexit` handler, to a known and living peer, took 10 s.

**Cause.** [No thread starts during an exit](mooncake-search-thread-crashes-exit.md), so the [question to etcd](mooncake-name-stays-with-ousted-process.md) ran on the caller's, to its full timeout.

**Fix.** During an exit [each member has half a second](exit-handler-writes-to-ousted-engine.md). Once they have kept a caller waiting, they are not asked for two seconds.

**Test.** `test_an_exit_handlers_transfers_do_not_each_wait_for_an_etcd_that_hangs` in
bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
