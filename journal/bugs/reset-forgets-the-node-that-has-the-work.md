# A reset succeeds at the new owner of a peer's first address, and the failed put then lands at the old one

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of [borrowed lanes](k27-endpoint-given-a-dead-lane.md).

**How it showed.** A peer's first address moved to another machine with a node on that port. The peer was paused in the middle of a put, which gave
`peer_failed`. The reset gave `ok`. When the peer went on, 2 MB more landed.

**Cause.** Another process at the first lane is taken for proof that the old one is dead. It is so unless the address has moved.

**Fix.** Lanes are no longer borrowed. And the origin remembers, across resets, that a put or an atomic has left for a process which has neither acknowledged it nor welcomed
a later era (`Origin::has_a_write_in_doubt`). Until then `PeerLanes::vet_successor` hangs up on any other process, on every lane and whatever name it has claimed, unless the old one is shown to be dead:

- the newcomer listens at the very socket, card and machine where the old one was met (the [port id](rebooted-peer-gives-peer-failed.md)), its [host ids](paused-peer-is-taken-for-dead.md) show a restart or a reboot there, and the old one [shows no sign of life](port-id-moves-with-the-card.md); or
- each of the old one's other lanes refuses connections, [leads to the newcomer](restart-on-wildcards-locked-out.md), or has an IP address that is now the newcomer's, as when a standby takes over from a process that has crashed, or a container is made anew.

Three gaps were closed later. A lane through a relay was never vetted, and now is, as any other. A refusal counted for ever, and now counts only until that lane accepts again.
And a peer of wire version 5, which does not prove who it is in the handshake, was not guarded: now such an answerer may go on to its welcome, which counts only if it is from the process last met.

Three more were found by reading. An endpoint that kept to a choice of lanes took a node that had only those, and so did one that was redirected to one of its peer's own lanes. Now the lanes that were left out count, unless the redirect is to the newcomer's whole address.
And a relay that was down passed for the peer's refusal, which now counts only where the peer itself listens.

An earlier attempt, with only the refusals and no regard to doubt, locked out a peer that had restarted with new addresses on its other cards, and was undone.

**Cost.** Availability. If a machine is gone for good with a write in doubt, and another has only some of its addresses, every reset gives `peer_failed`. The error says so, and the way out is a new endpoint, or
`redirect()` to the newcomer's whole address. That now holds too for a peer of wire version 5, and for one behind relays on several hosts, if it comes back with no port id that is known and one of those is dark or down.

**What is left, and why.** A node that has all of the peer's IP addresses (with one card, its only one), or is behind the one host of its relays. Take two runs. In one the peer is killed, and a container
is made anew at its addresses. In the other it is paused, and its addresses go to another machine. The origin receives the same packets in both. Promise 9 asks that the reset succeed in the first, and that it fail in the second.
Waiting for the old connections to be reset would not tell them apart: a machine that loses power resets none, and after two seconds the origin has none left.
The host ids were tried too: with a write in doubt, a newcomer had to be in the peer's namespace, or on its machine after a reboot. That closed this case. It also kept out for good a container that was made anew with every lane working,
and a standby behind all of a dead peer's relays, so it was not kept.
A firewall's refusal likewise looks like that of a port where nothing listens. A name in etcd keeps all those newcomers out, unless they have taken it.

Both could be had if the old process provably dropped work that is older than some bound, which the origin would wait out. No process can promise that: it may be stopped between reading its clock and
storing the bytes, and a busy target is there much of the time. A check would shorten the late write to one read's worth, and not prevent it, so none was added.
What does end the doubt is `revoke()` at the old target, or killing it before its addresses are given away.

**Test.** `PutInDoubtTimed.No*` in tests/ports/identity_test.cpp fail without the fix, as do `AddressesTimed.NoResetSucceedsBehindOneOfTwoRelays…`, `…ALaneThatRefusedOnce…` and `TakenFirstLaneTimed.NoResetSucceedsThere…Version5` without the later ones, and `PutInDoubtTimed.ARedirectToOne…`, `AddressesTimed.NoResetSucceedsAtANodeThatHasOnlyTheLane…` and `…OtherRelayIsDown` without the last three.
The rest of that suite, and `RebootTimed`, have the newcomers that must be taken. `PutInDoubtTimed.KnownIssueAResetSucceedsAtOneThatHasThemAll` is expected to fail.
