# A node whose port was taken at its new address went on announcing its old one, where another agent answered

**Status:** fixed. It was what was left of [an earlier bug](given-up-address-leads-to-a-neighbour.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** Three agents of one lane each had one port number, and their addresses moved round. A lookup by the address that the first announced gave the second's handle.

**Cause.** A node's last lane gave up its listener as soon as its card had a new address, and took for granted that it could listen there.

**Fix.** The old listener goes only for a new one. If the port is taken, any port does until it is free, so what the node announces is always its own.

**Test.** `Ports.EvenIfItWasTheLastOfANodeWhosePortIsTakenAtItsNewOne` in tests/ports/link_state_test.cpp, which fails without the fix:
with that change alone taken out, the first node never dropped its old address, in six runs of six.
