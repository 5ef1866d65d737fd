# A sender whose clock stood still wrote into a later buffer

**Status:** fixed in part: not at first contact.

**Found by** reading the rule for clocks. It has been shown only with a stand-in for the clock.

**How it showed.** A virtual machine is paused in a call, and its clocks with it. The peer registers the address anew. The sender resumes, and writes there.

**Cause.** The next reading of the peer's clock contradicted the bounds that the sender had, so it replaced them. By the new ones the call seemed to have begun after the pause.

**Fix.** A call keeps the upper bound that there was as it began. In good health that is never the lower one.

**Cost.** If the pause came before the call, and the buffer was registered during it or as long before the call, that one call fails. The next works.

**What is left.** At first contact there is no earlier reading, so a pause in the call looks like none. A pause of under 0.2% of the time since the last reading hides in the allowance for drift.

**Test.** `test_a_sender_whose_clock_stands_still_never_takes_a_later_registration` in bindings/python/tests/mooncake_test.py: `known` must hold, and `new` shows what is left.
