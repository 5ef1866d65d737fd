# A write lands after a reset, at a living peer whose old socket has gone to a neighbour

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). What follows is from before that, and the entry on it lists the present tests.

**Found by** a review of how a peer is recognised, and then shown on separate processes.

**How it showed.** A peer gave up a socket, since its card was renumbered or put into a bridge. It then hung with a swap under way, and another node on its machine listened at that socket. A reset gave `ok` there,
and the swap then landed at the peer. It took any one of these:

- the endpoint was idle when two sockets were given up. Nothing need be cut off;
- the lane was behind a relay that the peer advertised, and the peer's other lanes were cut off;
- the peer had 14 lanes, and its other lanes were cut off.

**Cause.** A newcomer with the peer's port id, in the peer's network namespace, is taken for its successor. The origin forgets the id of a socket that is given up only if a later verdict shows that.
An idle endpoint gets no verdict, and a verdict has no id for a relay, nor room for all of over 12.

**Fix.** It no longer depends on what the origin has heard. Before a node gives up a socket it marks it, by a name in the abstract namespace of Unix sockets, which lasts while the process does (`ports::VacatedSockets`).
A node that finds such a mark on one of its sockets tells a port id of its own there. So two living nodes in a namespace never have had one id. The wire is the same, and origins of 0.2.1 gain too.

That also covers ids that a `redirect()` leaves at the wrong lanes. By reading, those otherwise matter only to a newcomer that has [the peer's whole address](reset-forgets-the-node-that-has-the-work.md).

**Cost.** A descriptor for each of the last 16 sockets that a node has given up. A node at a marked socket is not known by that socket after its own restart, so with a write in doubt it needs its other addresses, or their refusal.
Any local user can make a mark, with that effect and no other.

**What is left.** Earlier releases neither leave marks nor look for them. A node keeps 16, since each takes a descriptor, and leaves none if it can open no Unix socket.
An origin could be safe from those only by taking no restart that lacks an address, which breaks promise 9 far more often.

**Test.** `VacatedSocketTimed.No*` in tests/ports/identity_test.cpp fail without the fix. `…KnownIssueOneSucceedsIfThePeerHasGivenUpManySince` is expected to fail.
