# On a slow path, a Mooncake write landed in a registration made well after its half second

**Status:** fixed.

**Found by** independent testing of the reworked Mooncake engine.

**How it showed.** All that the sender sent was delayed by 0.6 s. The peer registered the target again 0.85 s into the call. The
write gave 0, into the new registration.

**Cause.** The sender asks how old the registration is, and compared that with the time from the call to its *question*. A
question that was held up made everything look older by its delay, and two such answers in a row were believed.

**Fix.** It compares with the time up to the *answer's arrival*. The peer answered no later than that, so every delay makes a
registration look younger, as do ages that are out of date. One answer is then a proof, given only that both clocks run at one
rate. It asks again for half a second, since a peer that was paused has to catch up, but each answer is judged alone.

**Cost.** When a call is held up for over half a second, a sound registration fails if it is recent: made no more than the
answer's delay before the half second ended, or up to 0.2 s earlier still.

**Test.** `test_a_path_that_delays_every_question_never_leads_to_a_later_registration` in
bindings/python/tests/mooncake_test.py, which fails without the fix.
