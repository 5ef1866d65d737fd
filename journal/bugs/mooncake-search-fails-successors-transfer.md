# The first transfer to a restarted Mooncake peer failed if another thread was still looking for the old process

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** One thread probed a dead peer's name. Another's write to the successor, begun after that was up, gave -1 in
four of four restarts.

**Cause.** It was given the verdict of a search that had begun before it, at the old address.

**Fix.** A call shares only a search that [has not yet begun](mooncake-dead-peer-threads-overtaken.md).

**Test.** `test_a_search_for_a_process_that_has_gone_fails_no_transfer_to_its_successor` in
bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
