# A Mooncake peer that took a managed buffer for each request made its successors' unusable

**Status:** fixed.

**Found by** independent testing of the fixes to the Mooncake engine.

**How it showed.** After 24,600 requests of 2 GiB, one at a time, every write to the peer's successors was refused until a probe. The
sender also grew with each buffer that the peer had ever had.

**Cause.** The [first fix for overlaps](mooncake-restarts-lock-out-living-peer.md) put each buffer after the last, and never used an address again. Senders
remember every range.

**Fix.** A buffer takes the lowest gap that fits, above the engine's random start.

**Test.** `test_managed_buffers_that_come_and_go_keep_to_one_stretch` in bindings/python/tests/mooncake_test.py, which fails without the fix.
