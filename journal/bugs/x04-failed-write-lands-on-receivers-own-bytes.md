# A Mooncake write that gave -1 later overwrote what the receiver had put there

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** The receiver was paused in the middle of a write until that gave -1. It resumed and filled the blocks itself, and up to 300 KB of them were then overwritten.

**Cause.** The transfer ended at its deadline, while its last frames still had a lease. [NIXL had the same fault](x4-nixl-failed-write-lands-late.md).

**Fix.** The engine calls `Transfers::make_failures_final()`. A write in doubt then ends only after a reset, or once its lease has expired: up to two seconds more, for a silent peer. A write that is interrupted, or whose engine is dropped, [waits for that too](dead-senders-write-lands-on-receivers-own-bytes.md).

**Test.** `test_a_write_that_has_failed_never_lands_on_what_its_receiver_puts_there` in bindings/python/tests/mooncake_senders_test.py, which fails without the fix. A first version only delayed the relay, and passed without it: the lease must be granted late, so the relay now makes the sender repeat the write.
