# A Mooncake transfer could take a registration that was made up to half a second after its call

**Status:** fixed. One that follows the call sooner than a message could is concurrent with it, so to take it is no wrong answer. What follows describes 0.2.

**Found by** an independent reading of the tests that the fixes to [pauses](mooncake-short-pause-uses-stale-keys.md) had changed.

**How it showed.** A write's first question was held up. The peer gave up, and registered the memory for its next request 20 ms
into the call. The write gave 0, and had landed there. After a suspend of the sender's machine, any time would do.

**Cause.** The peer's thread wrote down ages in steps of 0.1 s, late if it was held up. So that this failed no sound transfer, the
first half second was not judged at all. The sender timed its call by a clock that stands still in a suspend.

**Fix.** The peer writes down the time of each registration, and a node tells its clock as it answers (`kNodeClock`). Every
transfer's opening question reads it. Each round trip bounds what that clock showed when the call began, and the sender keeps the best
bounds (stile/mooncake/_clock.py). It refuses a registration beyond the upper one. Both use `CLOCK_BOOTTIME`. The ages are gone.

**What is left.** Say that messages take *d* each way, and a buffer is registered just under *d* after a call. Now let questions take
no time and answers 2*d*, with the peer's clock *d* ahead. Both sides see every message and reading as before, but the registration
comes before the call, and the transfer is sound. So both are let through. The window is the shortest one-way delay
seen, plus 0.2% of the time since, for drift. Refusing both would fail every transfer whose address had come by a faster path than ours.

Nor does it help to have the peer wait. Let it hold a registration back for *w*, or keep an address vacant for that long. The two runs are then the same with any *d* over *w*, and nothing bounds *d*.
It cannot wait until it has heard from every sender, since one that is making its first call is unknown to it. So each choice either takes a later registration or fails a sound transfer, on a slow enough path.
A fixed wait would hide the window on fast paths, at the price of that wait for each registration. It would spare no caller anything: had the call begun *d* later, which its own thread cannot rule out, it would be
taken to mean the new registration anyway.

**Cost.** The opening question has three gets, not one, and reading a table takes one more round trip. A registration that is in
doubt takes two more. Between an engine of an earlier release and this one, the half second remains, and a call that takes longer to read the table fails.

**Test.** In bindings/python/tests/mooncake_test.py, these fail without the fix:
`test_a_transfer_that_has_sent_nothing_yet_never_begins_on_a_later_registration`,
`test_a_sender_that_is_paused_never_takes_a_later_registration` and `test_a_path_that_delays_every_question_never_leads_to_a_later_registration`,
which waited half a second and now wait a round trip and 20 ms; and `test_a_sender_whose_machine_is_suspended_never_takes_a_later_registration`, which stops the steady clock in place of a suspend.
`test_a_registration_is_refused_though_it_follows_the_call_sooner_than_a_message_can` is expected to fail.
