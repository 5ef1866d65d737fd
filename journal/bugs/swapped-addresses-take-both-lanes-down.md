# When an address moved from one lane's card to another's, both lanes stayed down

**Status:** fixed.

**Found by** independent testing of a machine's cards and addresses.

**How it showed.** Two cards, named by interface with one TCP port, exchanged their addresses. Both ports said "Address already in
use" until the node was restarted, and peers got `peer_failed`. Moving one address from a dead card to another lane's did the
same.

**Cause.** A lane kept its old listener until its new one was open, and also while it had no address. So each lane waited for the
other's socket.

**Fix.** Before any lane listens, `PortKeeper::hand_over_listeners` gives each socket to the lane whose card now has its address.
A lane that is left with no address drops out of the node's address, which would otherwise list one socket twice. If that lane was
first, the one that took its address becomes first, so the node keeps its name.

**Test.** `Ports.TwoCardsThatExchangeTheirAddressesBothComeBack` and
`Ports.AnAddressThatMovesToAnotherLanesCardIsThatLanesUntilItMovesBack` in tests/ports/link_state_test.cpp, which fail without the
fix.
