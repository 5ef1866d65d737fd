# An outbox whose blocks are rejected fires no alert

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it shows.** An agent's file is truncated, so blocks fail with `out_of_bounds`. `stile_endpoint_errors_total`, which is all that `StileOperationsRejected` reads, stays 0.

**Cause.** An outbox's endpoint has soft refusals. Transfers count theirs in that series, and `BlockSender::handle_refusal` does not.

**Fix.** An outbox counts each rejection as it arrives, but for `bad_key`, which only says that a slot was taken back.

**Test.** `test_a_rejected_block_is_counted_for_the_alert` in bindings/python/tests/counts_test.py.
