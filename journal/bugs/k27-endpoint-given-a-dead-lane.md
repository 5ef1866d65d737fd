# A new endpoint given one dead port failed, though its node was using the peer's other lanes

**Status:** fixed in part: a true first contact by one dead port still fails, and cannot do otherwise.

**Found by** independent testing of discovery.

**How it showed.** Its first add gave `peer_failed`, while an older endpoint that had been given the same port
went on working.

**Cause.** What a handshake told was kept in that endpoint alone.

**Fix.** The node keeps the address that it was last told at each port (`AddressBook`). An endpoint or
question that is given that port starts with all those lanes, and takes only a node that still has the port. A
peer is believed only about ports at which it has answered, or it could draw another node's work to itself. If
the given port has never answered this node, there is nothing that can be trusted to lead to the others.

**Cost.** About 200 bytes for each port dialled, and 32,768 ports at most.

**Test.** `Learning.ALaneThatIsOutLeadsToTheOthersOfAPeerThatTheNodeHasMet` in tests/node, which fails without
the fix. `Ports.ASenderWhoseCableIsPulledDialsNobodyOnItUntilItIsBack` relied on the failure to count one
lane's dials. It now gives that lane twice, which keeps to it, and checks the same.
