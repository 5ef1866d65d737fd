# A new endpoint fails with sound lanes, if its first is a relay that is down

**Status:** fixed in part, by [pinning an endpoint to one process](../who-may-answer.md): it is left only for work that has neither the peer's present address nor a handle of it. What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the core.

**How it showed.** An address began with a relay that the peer did not advertise, and went on with three of the peer's own lanes. The relay was down. A new endpoint and a lookup gave `peer_failed`, which breaks promise 6.

**Cause.** An address [names](../../docs/internals/identity.md#who-an-address-names) the node that has its first lane, or all of them. The peer has neither, and says that it is another node.

**Why it stays.** A node that has been given a dead peer's later sockets, and has a first lane of its own, is asked the same thing. If it answered, a `lookup` would give its value for the peer's, which is worse.
A bare address does not say which lanes are relays, so no rule was tried. Put a direct lane first, or `advertise` the relay.

**Test.** `AddressesTimed.KnownIssueAFirstLaneThatIsARelayAndIsDownBarsTheDirectOnes` in tests/ports/identity_test.cpp is expected to fail.
