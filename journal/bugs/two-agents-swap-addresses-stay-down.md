# When the cards of two agents on one machine exchanged addresses, both lanes stayed down

**Status:** fixed.

**Found by** independent testing of ports that come and go.

**How it showed.** Agents on `%eth0:7000` and `%eth1:7000` both said "Address already in use" until one was restarted.

**Cause.** A lane kept its listener until it had a new one, so each process waited for the other. [Handing listeners over](swapped-addresses-take-both-lanes-down.md) helps only within one node.

**Fix.** A lane gives its listener up when its address is on a card that none of the node's lanes names (`PortKeeper::give_up_moved_addresses`).

**Cost.** The agent that looks first finds the port taken, and tries again after a second.

**Test.** `Ports.SoDoTheCardsOfTwoNodesOnOneMachine` in tests/ports/link_state_test.cpp, which fails without the fix.
