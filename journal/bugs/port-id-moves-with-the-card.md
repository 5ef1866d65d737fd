# An endpoint deserts a living peer whose first address has moved along with its hardware address

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of that fix.

**How it showed.** A peer's first address and that card's hardware address went to another network namespace with the same host name, where a node started on the same ports. The peer lived on, with three sound lanes.
A busy endpoint had one more add succeed, and then gave `peer_restarted`, against [promise 6](../../docs/promises.md). With another hardware address, or before the fix, 100 adds of 100 succeeded.
The hardware address was set by hand. A virtual function that changes hands, ipvlan or a virtual address between clones might do the same; none was tried.

**Cause.** The newcomer tells the port id that the peer told. `PeerLanes::vet_successor` takes that as proof of death, even while the old process speaks on other lanes.
It also outranked [a write in doubt](reset-forgets-the-node-that-has-the-work.md): with the peer stopped, a reset gave `ok` at the newcomer, and the failed swap then landed.

**Fix.** The port id counts at once only if the newcomer accounts for all of the peer's lanes, as after a plain restart or reboot. Otherwise the others get half a second to show that the peer lives.
An answer does that. So does a TCP connection that is accepted and on which nobody speaks, which is how a stopped process looks.

**Cost.** A peer that reboots with some of its addresses missing gives `peer_restarted` after half a second, where it took 10 ms, and the first reset may take as long.

**What is left.** A peer that is cut off on all its other lanes for that half second sends nothing, and neither does one that has rebooted with that card alone, which has to be taken. With a write in doubt [that now takes more evidence](paused-peer-is-taken-for-dead.md), which only a clone of its machine can show. With none, the endpoint gives `peer_restarted`.

**Test.** `MovedCardTimed.*` in tests/ports/identity_test.cpp. Three fail without the fix, and `KnownIssueOneDoesAtACloneIfThePeerIsCutOff` is expected to fail.
