# A lane that was named by interface took a link-local IPv4 address, not the card's real one

**Status:** fixed.

**Found by** independent testing of a machine's cards and addresses.

**How it showed.** The card also had an address in 169.254.0.0/16, as is left when DHCP is late. The agent announced that, and
nothing listened on the real one.

**Cause.** The kernel lists such an address first, and only IPv6's link-local addresses were left out.

**Fix.** Only a lane that names such an address, or a subnet in that range, takes one (`could_mean` in
src/lanes/ports/survey.cpp).

**Cost.** A card that has nothing but such an address must now be named as in `169.254.0.0/16%eth1:7000`.

**Test.** `Ports.ALinkLocalAddressIsTakenOnlyByALaneThatAsksForIt` in tests/ports/link_state_test.cpp, which fails without the
fix.
