# When a Mooncake peer exited, each outstanding batch id took its own two seconds to fail

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** `get_batch_transfer_status` on 12 ids took 24 s.

**Cause.** The peer refused one transfer and went. Each of the others was repeated when its status was taken, after a reset of
its own.

**Fix.** Transfers that wait to be repeated are queued on the link, and one failed reset fails them all.

**Test.** `test_batches_that_wait_to_be_repeated_share_one_verdict` in bindings/python/tests/mooncake_timed_test.py, which fails
without the fix.
