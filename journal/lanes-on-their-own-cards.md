# Lanes on their own cards

**Problem.** A deployment with several cards found four things, all of which loopback and the history check's four equal hosts hide. Lanes were paired by index, so
three fabric lanes against two dialled the fallback from a fabric address. A node would not start while a port had no address. Three ports in one subnet sent
every byte by one card. A receiver with its cable pulled said `up`, and logged nothing.

**How we know.** `tests/ports` builds machines and switches from network namespaces, and reads the kernel's byte count for each card. Of its first 31 such tests, 28 failed
on 2fcfc60, some only because they name lanes in the new ways. The other three guard what already worked. Nothing here was timed.

## Binding

The plain answer is `SO_BINDTODEVICE` on every socket. But a bound socket is deaf to other cards, and Linux by default lets any card answer ARP for any address.
We built the design below, then took each part of it out again, and ran the 32 tests that there were by then.

| Variant | Tests that fail | What breaks |
|---|---|---|
| **Bind only where packets come back the way that they went** | 0 | |
| Bind always | 1, and one that only reads `stile status` | Two subnets on one switch, with ARP as it comes: one lane carries nothing |
| Bind dials, but no listener | 5 | In one subnet, answers and the data of gets leave by one card. With that card's cable out, the other lanes cannot be dialled |
| Treat a peer on this machine like any other | 1 | Two nodes on one host, with its cables out |
| Keep a connection whose lane has been paired anew | 2 | A card stays unused after the peer gains a lane, or after `connect` to its last lane |

So with default ARP and one subnet, at first nothing was bound and the node warned. We feared that binding anyway would turn a missing sysctl into resets that come
and go, since the peer's neighbour entry can change at any time. But that left the reported deployment as it was, so we tried it: **a dial is bound on trial, and the one after a
dial that heard nothing is not bound**. The lane on the kernel's own card is left alone. Three hosts on one bridge, default sysctls, MB sent by each of a sender's cards:

| | eth0 | eth1 | eth2 | |
|---|---|---|---|---|
| Nothing bound | 193 | 0 | 0 | |
| On trial, one way, for 12 s | 785 | 784 | 787 | No lane replaced. The receiver still takes it all in by one card |
| On trial, in a ring of three | 196 | 197 | 197 | No lane replaced |
| On trial, both ways between two | 452 | 65 | 65 | When the second began, two lanes fell silent once and came back unbound |
| On trial, eth0's cable pulled | 59 | 360 | 360 | The fallback was not needed |

The fear was right for traffic both ways: an unbound answer asks ARP by eth0 in eth1's name, which moves the peer's entry. But it does not come and go, since
an unbound connection stays. The warning stays too, for nothing that a sender does spreads what a receiver takes in.

A bound listener has an unbound twin on the same address, which takes whatever comes in by another device. The twin is opened first, and only then marked `SO_REUSEPORT`.
Marked from the start, it would let a second node share the port without a word.

## Names

`listen = "%eth1:7000"` and `"10.0.1.0/24:7000"` are forms of the old key, not new keys. So the flag, C's array of structs and Python's `Lane` took them without a change.

A lane so named has no address until its interface does. A placeholder in the node's address would have kept positions, but the first lane is the node's name, and a
placeholder names nobody. Such a lane is left out instead, and the node issues a new address when it appears. Old ones are never freed, since `address()` returns a reference.
Two things followed, which we found by reading the new handshake. It would have taken a node that had restarted without its first port for a stranger at its own old address, so a node
that knows itself to be incomplete now answers to any address that has all of its lanes. And a lane that joins in the middle renumbers those behind it under an
endpoint that follows its peer, so a connection that no longer leads to its lane's socket is replaced.

A late lane was at first learnt only with an endpoint's next connection, which a sound endpoint never makes: in 3 s after the address came, the new card sent
nothing. Now the target ends one connection of each endpoint. It waits for work to do so, or every idle peer would show a lane down until it next sent. A frame for the
news would spare the peers a line in their logs, but would put addresses into the protocol for something that happens once in a node's life. An endpoint that is given the
earlier address afterwards looked like one given a choice of lanes, so the verdict now says that the address was once whole.

## Following the ports

Netlink is only a doorbell: after any message, the node reads interfaces, addresses and routes afresh. A lost message then costs nothing, and there is no parser.
The price is a whole reading for each burst of changes, which a host with a very large and restless routing table would notice.

That reading has a thread of its own, because it can wait for a lock that drivers hold just when a link changes. For the same reason a dial looks its route up in the
last reading, and does not ask the kernel. The protocol is unchanged: to it, a lane whose port is down is one whose dials fail at once, and its usual backoff of
32 ms at most brings the lane back.
