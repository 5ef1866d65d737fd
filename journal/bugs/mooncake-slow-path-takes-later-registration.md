# On a slow path, a Mooncake write landed in a registration made well after its half second

**Status:** fixed.

**Found by** independent testing of the reworked Mooncake engine.

**How it showed.** All that the sender sent was delayed by 0.6 s. The peer registered the target again 0.85 s into the call. The
write gave 0, into the new registration.

**Cause.** The sender asked how old the registration was, and compared that with the time from the call to its *question*. A
question that was held up made everything look older by its delay, and two such answers in a row were believed.

**Fix.** The sender [bounds the peer's clock](mooncake-takes-registration-after-call.md) by both the question and the answer, so
a delay only widens the doubt, and keeps the best bounds that it has had. If the doubt is over half a second, the transfer fails.

**Test.** `test_a_path_that_delays_every_question_never_leads_to_a_later_registration` in
bindings/python/tests/mooncake_test.py, which fails without the fix.
