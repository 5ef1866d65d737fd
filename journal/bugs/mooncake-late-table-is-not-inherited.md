# A dead Mooncake peer's addresses were not refused if they had been learnt just as it was replaced

**Status:** fixed.

**Found by** a reading of the Mooncake engine.

**How it showed.** One thread had read the old process's table and was held up, while another found the successor. The first
thread's next write to an address of the dead process gave 0, into the successor.

**Cause.** The successor took a copy of the ranges that [are to be refused](k1-mooncake-writes-into-restarted-peer.md), before the first
thread had added to them.

**Fix.** It refers to its predecessor's ranges. Only those of earlier processes are copied.

**Test.** `test_addresses_that_are_learnt_just_as_their_process_is_replaced_are_refused_too` in
bindings/python/tests/mooncake_test.py, which fails without the fix.
