# A peer that reboots with only its fallback up is refused, and no reset succeeds

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer's machine lost power, and came back with the same name and cards, but with no addresses on the fabric yet. An endpoint, busy or idle, gave `peer_failed` in place of `peer_restarted`.
Every reset failed while the fabric was down, though a new endpoint worked. That breaks [promises 6, 7 and 9](../../docs/promises.md). Before the fix, a reset took 10 ms. With any one fabric card up, it still succeeds.
Resets also all failed when the peer came back as the last release, which tells no port id, with the whole fabric and no fallback address.

**Cause.** `PeerLanes::vet_successor` knows [a port id](rebooted-peer-gives-peer-failed.md) only for a lane that has been welcomed, and an unused fallback never is. The fabric is silent, so nothing else shows that the old process is dead.
[The rule for a node that has none of the peer's other lanes](late-starter-passes-for-living-peer.md) would refuse it too.

**Fix.** A target's verdict now tells the port ids of all its lanes, so one handshake on any lane is enough. They are in the sockets of its address that it does not count, which were zeros, and which older nodes do not read.

**Cost.** Wire version 7. Of a node with over 12 lanes, not all the ids fit [before version 8](sixteen-lane-restart-locked-out.md). The newcomer is taken [after half a second](port-id-moves-with-the-card.md). An endpoint is about 100 bytes larger.

**What is left.** With a write in doubt, a port id counts only with [host ids](paused-peer-is-taken-for-dead.md) that show a restart or a reboot. Wire versions 5 and 6 tell none. A container that is made anew is in another namespace, and a machine with no `/etc/machine-id` cannot say that it is the same. Any of these that has only some of the peer's addresses may be a neighbour of a peer that is cut off, and a late write is worse than a reset that fails.

**Test.** `AddressesTimed.APeerThatRebootsWithOnlyAFallbackThatWasNeverUsedHasRestarted` in tests/ports/identity_test.cpp fails without the fix. `RebootTimed.KnownIssue…IsKeptOut`, `AddressesTimed.KnownIssueAPeerWithNoMachineId…` and `UpgradeTimed.KnownIssue…` are expected to fail.
