# A card that was set down and up moved its lane to its other IPv6 address, and back

**Status:** fixed.

**Found by** independent testing of the fix for [duplicate IPv6 addresses](duplicate-ipv6-address-is-taken-for-ours.md), which
caused it.

**How it showed.** A lane was named by an interface with two IPv6 addresses. For up to a second after `ip link set up`, it
listened on the other one, and the node's address changed with it.

**Cause.** The kernel's checks for duplicates end in any order, and such a lane always took the first address that was not
tentative.

**Fix.** It keeps the address that it has for as long as the interface has that, and is down while it is tentative. It still
moves from IPv6 to IPv4. So a node that starts during the checks also stays at the address that it printed.

**Cost.** A running lane no longer moves to an address that is added before its own in the interface's list, though a restart
would take that.

**Test.** `Survey.AnInterfaceKeepsItsAddressWhicheverCheckForDuplicatesEndsFirst` in tests/ports/survey_test.cpp, which fails
without the fix.
