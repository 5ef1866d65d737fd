# An outbox whose blocks are rejected fires no alert

**Status:** open.

**Found by** an independent model that tested the operator's tools.

**How it shows.** An agent's file is truncated, so blocks fail with `out_of_bounds`. `stile_endpoint_errors_total`, which is all that `StileOperationsRejected` reads, stays 0.

**Cause.** An outbox's endpoint has soft refusals. Transfers count theirs in that series, and `BlockSender::handle_refusal` does not.

**Fix.** None was tried. It should count a rejection where it makes one the verdict.

**Test.** [tests/known/outbox-rejection-fires-no-alert](../../tests/known/outbox-rejection-fires-no-alert), which is expected to fail.
