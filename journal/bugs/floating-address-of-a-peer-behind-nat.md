# A peer that advertises a public address is taken for dead when its floating one moves

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the core.

**How it showed.** A peer listened on a wildcard and advertised an address that was on none of its cards, as behind NAT or a relay. An endpoint was given a floating address of it.
The peer hung with a swap under way, and the floating address went to a standby, which advertised another public one. A reset gave `ok` there, and the swap then landed at the peer.

**Cause.** Of [the addresses that a floating one is dialled in place of](floating-address-hides-the-peers-own.md), the origin kept only those that the peer had. Here there were none, so the standby seemed to have them all.

**Fix.** It keeps those that the peer only lists, too. With a write in doubt, a newcomer must list them. That needs no port ids, so it also guards a peer of 0.2.0, or of 0.2.1 with 16 lanes.

**Cost.** With a write in doubt at such a peer that is dead, resets fail at a standby, or a container that is made anew, with another public address, until `connect` or `redirect`. With 0.2.1 they succeeded.
So they do at the restart of a peer that tells no host ids, if it lacks an address that is not dialled. An endpoint is 24 bytes larger.

**What is left.** A standby that advertises the same public address has all that the origin knows of the peer. It sends what a container that is made anew would, which promise 9 says must be taken.

**Test.** `FloatingBehindNatTimed.NoReset…` in tests/ports/identity_test.cpp fails without the fix. `…KnownIssue…` is expected to fail.
