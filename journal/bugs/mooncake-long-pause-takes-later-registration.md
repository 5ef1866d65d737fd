# A Mooncake write whose sender was paused for over 7 s landed in a later registration

**Status:** fixed.

**Found by** independent testing of the reworked Mooncake engine.

**How it showed.** The sender was stopped inside a call. The peer gave up, and registered the memory for its next request. After
9 s the write gave 0, and all of it had landed there.

**Cause.** A peer told the ages of its registrations up to 6.3 s. Whatever was older passed for older than the call. This came
with [the first fix for short pauses](mooncake-short-pause-uses-stale-keys.md).

**Fix.** A peer now tells [the time of each registration](mooncake-takes-registration-after-call.md), however old.

**Test.** `test_a_sender_that_is_paused_never_takes_a_later_registration` in bindings/python/tests/mooncake_test.py,
which fails without the fix.
