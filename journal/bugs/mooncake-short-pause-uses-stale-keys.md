# A Mooncake peer's pause of 0.8 s failed a sound transfer, and let part of a bad one land

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** The peer registered a buffer again, handed out its address, and paused. The write gave -1. A batch with one
range that had been unregistered before it began put its other bytes in the peer's memory.

**Cause.** After half a second with no answer about the table, a transfer went ahead with the keys that it had, since a later
answer might name a registration that was made after the call began.

**Fix.** It waits for the answer, and then [compares the times](mooncake-takes-registration-after-call.md) of the registrations
that it needs with that of the call.

**Cost.** Submitting to a silent peer waits up to two seconds, not half a second, and then gives no batch id.

**Test.** `test_a_short_pause_neither_fails_a_sound_transfer_nor_lets_a_bad_one_by` in
bindings/python/tests/mooncake_timed_test.py, which fails without the fix. Two older tests needed a submission to return while
the peer could not answer. In `test_a_frozen_peer_fails_only_its_own_transfers_and_works_again_later` the peer now freezes after
it. In `test_a_transfer_never_goes_on_into_a_later_registration` the stall now begins once the keys are known, before the first
byte is sent. `test_a_transfer_that_has_sent_nothing_yet_never_begins_on_a_later_registration` stalls the question itself.
