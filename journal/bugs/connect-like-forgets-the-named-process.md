# An endpoint made by `connect_like` takes a liar for the named peer

**Status:** fixed.

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer that had been found by name died, and a member that lies took its port. A put by an endpoint from `connect_like` gave `ok`, and landed nowhere. Two of a Mooncake link's three endpoints are made so.

**Cause.** It copied the name, but not [the process that etcd gave](member-joins-anothers-session.md).

**Fix.** It copies that too. If the peer has restarted since the first endpoint was connected, the new one gives `peer_restarted` until it is reset.

**Test.** `Squatter.NorToAnEndpointThatIsMadeLikeThatOne` in tests/hostile fails without the fix.
