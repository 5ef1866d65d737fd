# The LMCache guard cancelled a write that had just finished

**Status:** fixed.

**Found by** an independent model that read the fixes of the clients and connectors.

**How it showed.** With whole LMCache servers and `--p2p-store-timeout 0.03`, about as long as a write took, 120 stores left 24 `KeyError`s in the writer's log. By reading, each drops the other results of that poll, whose pages then stay locked.

**Cause.** LMCache's `_check_write` gives no result while the write runs, and also when it has just sent the commit. Past the deadline the guard cancelled the transfer in both cases, but LMCache forgets one that has finished.

**Fix.** The guard leaves a store alone once its commit has been sent.

**Test.** `test_a_write_that_ends_after_lmcaches_timeout_…` in bindings/python/tests/compat_test.py, on a stand-in. The first case was run again with whole servers.
