# A reset succeeds at the new owner of a peer's first address, and the failed put then lands at the old one

**Status:** fixed in part: a node that takes some of a peer's addresses no longer answers for it while a write is in doubt. One that takes them all still does.

**Found by** independent testing of [borrowed lanes](k27-endpoint-given-a-dead-lane.md).

**How it showed.** A peer's first address moved to another machine with a node on that port. The peer was paused in the middle of a put, which gave
`peer_failed`. The reset gave `ok`. When the peer went on, 2 MB more landed.

**Cause.** Another process at the first lane is taken for proof that the old one is dead. It is so unless the address has moved.

**Fix.** Lanes are no longer borrowed. And the origin remembers, across resets, that a put or an atomic has left for a process which has neither acknowledged it nor welcomed
a later era (`Origin::has_a_write_in_doubt`). Until then `PeerLanes::vet_successor` hangs up on any other process, on every lane and whatever name it has claimed, unless the old one is shown to be dead:

- the newcomer listens at the very socket, card and machine where the old one was met (the [port id](rebooted-peer-gives-peer-failed.md)), as after any restart or reboot; or
- each of the old one's other lanes refuses connections, or has an IP address that is now the newcomer's, as when a standby takes over from a process that has crashed, or a container is made anew.

An earlier attempt, with only the refusals and no regard to doubt, locked out a peer that had restarted with new addresses on its other cards, and was undone.

**Cost.** Availability. If a machine is gone for good with a write in doubt, and another has only some of its addresses, every reset gives `peer_failed`. The error says so, and the way out is a new endpoint, or
`redirect()` to the newcomer's address. Four bytes a lane and a connection.

**What is left.** A node that has all of the peer's IP addresses (with one card, its only one) or is behind its relay looks just like a new container or a replacement at the same addresses, which has to work.
A firewall's refusal looks like that of a port where nothing listens. A peer of wire version 5 does not prove who it is in the handshake, so it is not guarded. A name in etcd keeps all those newcomers out, unless they have taken it.

**Test.** `PutInDoubtTimed.No*` in tests/ports/identity_test.cpp fail without the fix. The rest of that suite, and `RebootTimed`, have the newcomers that must be taken.
`PutInDoubtTimed.KnownIssueAResetSucceedsAtOneThatHasThemAll` is expected to fail.
