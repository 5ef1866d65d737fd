# A write lands after a reset, at a peer of 13 to 16 lanes

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** a review of how a peer is recognised, and then shown on separate processes.

**How it showed.** A peer hung with a swap under way, and its first card or address went to another machine. A reset gave `ok` there, and the swap then landed at the peer. With 12 lanes the reset failed, as it should.

- It had 13 lanes on wildcards, and the endpoint had a further one, which was cut off.
- It had 16 lanes. The last was a relay that it advertised, which refused connections.

**Cause.** The ids are in the room that a verdict's address leaves, and what did not fit was read as zero. With over 12 lanes that said [no wildcard](wildcard-peer-taken-for-dead.md).
With 16 it made the peer look like one of wire version 6, whose every lane is taken to be its own, so that a refusal shows it to be dead.

**Fix.** What does not fit is taken for the worse: a peer of over 12 lanes may be on a wildcard, and each lane of a peer of 16 may be a relay, as was already so for those of 13 to 15 that had no id.
Since [wire version 8](sixteen-lane-restart-locked-out.md) every id is told, so that applies only to a peer of 0.2.1.

**Cost.** With a write in doubt at a dead peer of 0.2.1 with over 12 lanes, a standby or a container that lacks one of the addresses dialled may be kept out, even though that address refuses. Connect again, or redirect.

**What is left.** That lock-out, until the peer is upgraded. And a peer of wire version 5 or 6 does not say which of its lanes are relays.
To heed none of its refusals would keep out every standby for such a peer, with or without relays, so that was not done.

**Test.** `ManyLanes.WithAnOlderNode…` in tests/lanes/handshake_test.cpp and `WidePeer.IsNotTakenForDead…` in tests/node/peer_lanes_test.cpp fail without the fix. `MovedCardTimed.NorIfThatPeerHasTooManyLanesToTellOfIt` in tests/ports/identity_test.cpp has the first case on sockets. `WidePeer.KnownIssue*` pass only while they see what is left.
