# The announce file missed an address that came without a carrier, or while a write failed

**Status:** fixed.

**Found by** independent testing of the agent.

**How it showed.** 14 s after a lane got its address, `stile status` had it and the file did not.

**Cause.** The file was written only on a change in a lane. An address on a card with no carrier is none, and a failed
write was not repeated.

**Fix.** The agent's main thread compares the text four times a second, and writes until it succeeds.

**Cost.** A new address reaches the file up to 250 ms later, and an idle agent wakes that often.

**Test.** `Ports.AnAddressIsAnnouncedEvenIfItsCardHasNoCarrier` and `.AnAnnouncementThatCouldNotBeWrittenIsTriedAgain`
in tests/ports/link_state_test.cpp, which fail without the fix.
