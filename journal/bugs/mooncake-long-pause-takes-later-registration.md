# A Mooncake write whose sender was paused for over 7 s landed in a later registration

**Status:** fixed.

**Found by** independent testing of the reworked Mooncake engine.

**How it showed.** The sender was stopped inside a call. The peer gave up, and registered the memory for its next request. After
9 s the write gave 0, and all of it had landed there.

**Cause.** A peer tells the ages of its registrations up to 6.3 s. Whatever was older passed for older than the call. This came
with [the fix for short pauses](mooncake-short-pause-uses-stale-keys.md).

**Fix.** If the call began before the oldest age that the peer tells, the transfer fails.

**Cost.** A sound transfer fails too, if its call is held up for 6.8 s and must then read the peer's table. The next one works.

**Test.** `test_a_sender_that_is_paused_for_long_never_takes_a_later_registration` in bindings/python/tests/mooncake_test.py,
which fails without the fix.
