# One reset connection made a first write give up on a paused peer

**Status:** fixed.

**Found by** an independent model that soaked the Mooncake engine.

**How it showed.** The peer was paused for 5 s, and the sender's connections to it were aborted once. The write gave -1 after 2 s, with `MC_TRANSFER_TIMEOUT` at 30.

**Cause.** The engine told a silence from a refusal by four phrases in the error's text, which has each lane's last error.

**Fix.** Each lane's error has a kind, and `Error::was_silence()` says whether any lane was silent. One or two hang-ups are no refusal. Three in one silence are, so a stranger that always hangs up still fails a first contact in two seconds.

**Test.** `test_and_for_one_whose_first_connection_is_reset` in bindings/python/tests/mooncake_outage_timed_test.py, which fails without the fix.
