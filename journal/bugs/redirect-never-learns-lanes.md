# After `redirect()`, an endpoint whose connections were up never learnt its peer's lanes again

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** Redirected to its peer's first lane, it kept to that one, and gave `peer_failed` when that died. Redirected to the whole address, it did not follow a restart on the first port.

**Cause.** A redirect forgets what was learnt, and only a handshake teaches it. Connections whose sockets had not changed were kept, so none came.

**Fix.** Every connection from before a redirect closes before it writes again.

**Cost.** A redirect takes a handshake on each lane, and what was under way is sent again.

**Test.** `Addresses.AConnectedEndpointThatIsRedirectedToOneLaneLearnsTheRestAgain` in tests/ports/identity_test.cpp, which fails without the fix.
