# An endpoint that meets a rebooted peer on its first lane alone gives `peer_failed` after two seconds, not `peer_restarted` at once

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of that fix.

**How it showed.** A peer's machine lost power while the endpoint was idle. It came back with its first address, and its other cards had new ones, or were not up yet.
The next put gave `peer_failed` after 2.0 s in every run, against [promise 7](../../docs/promises.md). With the same addresses, or before that fix, it gave `peer_restarted` within 10 ms.
One `reset()` then succeeds at the new process, so the caller learns of the restart only when an old handle is rejected.
A plain restart on the first port did the same while any one lane was dark.

**Cause.** `PeerLanes::vet_successor` refuses the newcomer while any other connection counts as up. Those to addresses that nobody has are never reset.

**Fix.** Nothing that was on the wire told a reboot from an address that has moved while the peer is cut off. Now a target's opening has a **port id**, in four bytes that were unused: a hash of the machine's name,
the card's hardware address and the socket that took the connection. A newcomer that tells the id which the peer told listens where the peer did, so the peer is dead. It is taken whatever connections still look up: at once, or [after half a second](port-id-moves-with-the-card.md) if it lacks some of the peer's addresses.
The name is in it because a card can move too, and the socket because a relay can be pointed elsewhere.

**Cost.** A change within wire version 6; older nodes ignore those bytes. Whoever connects sees the hash, with or without the key.

**What is left.** A machine with another name or card (or a tunnel, which has no hardware address) that has only some of the old addresses cannot be told from a neighbour of a peer that is cut off. To call that `peer_restarted` would fail
a peer that pauses for a second, as it once did. It gets `peer_failed`, and with a write in doubt [no reset succeeds there](reset-forgets-the-node-that-has-the-work.md).

**Test.** `RebootTimed.APeerWhoseOtherCards*` in tests/ports/identity_test.cpp fail without the fix, and `AddressesTimed.ADarkLaneDoesNotHideARestart` has the plain restart. `RebootTimed.KnownIssueAPeerWithOneNewCardAtItsFirstAddressHasFailed` is expected to fail.
