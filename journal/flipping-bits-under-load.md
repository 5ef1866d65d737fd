# Flipping bits under load

The history check passed on code that applied damaged bytes, took a neighbour's answer for a peer's, and left trains
waiting two seconds beside a working fallback. It dealt no damage and never moved a port. It did lose the whole
fabric, but its only rule then was that nothing *fails*. When a rule about standing still was added, the episode that
had always been there showed a wait of 2,018 ms.

## Where to flip

| Option | Why, or why not |
|---|---|
| A relay | Not tried. It ends TCP, so the other faults and the record of traffic would see the relay's sockets and not the nodes'. |
| A netfilter queue | Not tried. A packet that waits in user space is overtaken, and a clean retransmission may arrive first. A flip that was counted need not land. |
| nftables, `@ih` | nftables 1.0.6 rejects a write to it. |
| nftables, `@th` | Chosen. Packets on veth carry no checksum yet, so the flip arrives, even 30,000 bytes into a packet. |

That depends on the kernel, so every run first sends zeros over plain TCP and compares the ones that arrive with the
kernel's count of flips. They have been equal each time.

## Telling a race from damage

Overlapping puts and memory that changes under a get leave any mixture of their writers' bytes, so the stamps that the
other workloads use cannot judge them. Here every writer keeps to bytes of even parity. A mixture still has even parity,
and a flipped bit does not.

Damage comes after every other episode. So until then the rule for `damaged_connections` is simply zero, with no guess
at how long a damaged byte may lie in a socket. The older episodes keep their order for each seed.

## What the old code did

| Episode | Seen |
|---|---|
| Damage | In one run, 20 blocks signalled with wrong bytes, 44 wrong gets, 106 overlapping puts or gets with a flipped bit, and 29 errors that had no cause. Of 71 connections hit in small answers, 8 were counted. |
| A neighbour | 54 lookups returned its value, and 229 steps gave `peer_restarted` with no restart. |
| Silent fabric | In each of three outages of 1.5 s, one to three endpoints stood still for 1.3 s or more. |
| Unequal lanes | `peer_failed` on 21 endpoints, with the fallback well. |
| A pulled cable | The lane was `up` in every snapshot. |
| 256 GiB queued | 322 MiB more memory within 1.3 s, against 0.5 MiB since. |
| Lost answers | 71 handoffs failed with their add applied, and every block was whole. Only the wording had been wrong. |

## Two flips that were not repaired

An independent model's relay once reported that 2 of 4,864 single flips in a connection were not repaired, on a busy machine. Neither the relay nor its output could be found.
Another relay then flipped each bit of a connection in turn, both ways, on cores that compilers kept full: with a key, without one and encrypted; for operations, `resolve` and `lookup`; by a whole address and a typed one; from one origin and from a new one each time.
It passed hang-ups on as resets, as plain closes, and for a sample not at all. In about 91,000 flips on that build and 55,000 on a later one, no call failed, took over half a second or gave a wrong answer. So the cause is unknown, and may have been that relay.
`DamageToBit` in tests/faults flips every bit of a connection without a key.
