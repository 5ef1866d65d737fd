# An endpoint deserts a living peer whose first address has moved along with its hardware address

**Status:** open. It came with [the port id](rebooted-peer-gives-peer-failed.md), which fixed reboots.

**Found by** independent testing of that fix.

**How it showed.** A peer's first address and that card's hardware address went to another network namespace with the same host name, where a node started on the same ports. The peer lived on, with three sound lanes.
A busy endpoint had one more add succeed, and then gave `peer_restarted`, against [promise 6](../../docs/promises.md). With another hardware address, or before the fix, 100 adds of 100 succeeded.
The hardware address was set by hand. A virtual function that changes hands, ipvlan or a virtual address between clones might do the same; none was tried.

**Cause.** The newcomer tells the port id that the peer told. `PeerLanes::vet_successor` takes that as proof of death, even while the old process speaks on other lanes.
By reading, it also outranks [a write in doubt](reset-forgets-the-node-that-has-the-work.md), which could then land after a reset. That has not been shown.

**Fix.** Nothing has been tried yet.

**Test.** tests/known/port-id-moves-with-the-card, which is expected to fail.
