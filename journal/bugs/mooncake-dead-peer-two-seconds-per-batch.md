# When a Mooncake peer exited, each outstanding batch id took its own two seconds to fail

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** `get_batch_transfer_status` on 12 ids took 24 s. A single transfer to a dead peer took 2.5 s, or 4.5 s.

**Cause.** The peer refused one transfer and went. Each of the others was repeated when its status was taken, after a reset of
its own. And a transfer's two seconds began only after half a second's wait for the table's edition.

**Fix.** Transfers that wait to be repeated are queued on the link, and one failed reset fails them all. The question about the
edition goes on the transfer's own endpoint when that is idle, so the two seconds count from it.

**Test.** `test_batches_that_wait_to_be_repeated_share_one_verdict` and
`test_a_dead_peer_gives_its_verdict_in_two_seconds_also_when_it_is_looked_for` in bindings/python/tests/mooncake_timed_test.py,
which fail without the fix.
