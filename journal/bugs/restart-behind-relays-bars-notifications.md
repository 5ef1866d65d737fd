# After a peer behind forwarded ports restarts, notifications and calls fail for good

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** A peer's four lanes are reached through relays that it does not advertise. It is down for over two seconds, so the endpoint gets `peer_failed`. It comes back behind the same relays. The sender resets, and notifies. Each of ten resets succeeds, and each notification fails with `peer_restarted`: "the node that answers has only some of the peer's lanes". It is behind all four. 5 runs of 5.

**Cause.** After a silence, a reset takes the first lane's answer. Having one lane so far, the successor is marked presumed. Only a handle, or a redirect with its incarnation, clears that. Its answers on the other lanes never do.

**Fix.** A relayed successor gets up to half a second to answer on the other lanes before it is accepted. Every later handshake ends the presumption if it completes the set, or lists all the given lanes. So with one relay silent, such a reset takes half a second longer.

**Test.** `ASuccessorBehindEveryRelayGetsNotificationsAfterOneReset` in tests/node/succession_test.cpp.
