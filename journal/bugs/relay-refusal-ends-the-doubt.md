# An advertised relay that is down passes for the peer's own refusal

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the core.

**How it showed.** A peer hung with a swap under way, and the address of its direct lane went to a standby. Its other lane listened on a wildcard, behind an advertised relay with the same port number, which was down.
A reset gave `ok` at the standby, and the swap then landed. It showed too with [16 lanes, or a peer of 0.2.0](wide-peer-taken-for-dead.md).

**Cause.** A lane with a port id is taken to be the peer's own, so that a refusal there shows it to be dead. A wildcard [told an id](floating-addresses-end-the-doubt.md) for whatever it advertised with its own port number.

**Fix.** It tells one only if the kernel says that the address is this machine's, which covers local routes and addresses that have just come.

**Cost.** A few system calls in each handshake, for each such lane whose address is on no interface. A floating address that a peer did not yet have when it was last met counts as a relay's, so its refusal lets no standby in.

**What is left.** Released peers tell what they did. Such a peer's relay looks to the origin just like its direct lane.

**Test.** `AddressesTimed.NoResetSucceedsAtANewcomerBecauseARelayToThePeersWildcardIsDown` in tests/ports/identity_test.cpp fails without the fix. `WidePeer.KnownIssueOneOfVersion6IsTakenForDead` in tests/node/peer_lanes_test.cpp shows what is left.
