# Talking only to 0.4 and later

**The problem.** Three known wrong answers took a node of 0.3 at one end: [a dead sender's NIXL write](one-ledger.md) with no ticket, [a write under a slewed clock](slewed-clocks.md), and [a replaced node that gets its name back](notices-to-a-predecessor.md). Each cure needs both ends, and a release cannot be changed.

| Option | Outcome |
|---|---|
| A refusal for each of the three | Not built. It is three rules in three layers, and keeps every path for old peers, which no test of the gate reaches with a real one |
| A new wire version | Not built. 0.4.0 speaks only 9, as 0.3 does, so it would be refused too |
| Require the feature bits that 0.4.0 always offers | Chosen. They are 0 and 2 to 5. 0.3 has only bit 0. Bit 1 depends on `movers` and on the peer's host, so it is not among them. 0.3 understands required bits, so it fails too, and says "upgrade the older" |

## A refusal is no death

A failed handshake gives `peer_failed`, and some callers act on that.

| Caller | What it would have done | Now |
|---|---|---|
| A claimant of a name | Taken the name of a living holder that was cut off from etcd | `access_denied`, with the step |
| `Registry::connect` | Tried until its timeout | `invalid_argument` |
| Transfers and outboxes, and so NIXL | Tried until the deadline, which may be hours | `invalid_argument`. The peer has never admitted the endpoint, so nothing has reached it |
| Mooncake's HTTP directory | Nothing wrong: it needs every lane to refuse or lead elsewhere | Unchanged |
| A drain | Nothing wrong: a sender of 0.3 has no session | Unchanged |

The opposite mistake is as easy. After a rollback a node of 0.3 can have a dead holder's ports, and would keep its name taken, or keep a drain waiting. But its share has its public key, and so its incarnation. If that is not the one sought, the dialler counts it as someone else.
The share is not yet authenticated. Nor is a refused connection, which counts for as much.

**The error still takes two seconds.** To fail at the first such handshake would let one stranger's port, or one forged share, end work that the other lanes can carry.

## What is left

A claimant of 0.3 cannot ask a newer holder, so only that holder's renewals keep its name.

## Deleted with it

Lent records and their padding, with the target's judgement of spoilt loans. Credits' allowance for senders that have none. Mooncake's second table of times and its bounds for a slewed peer. NIXL's writes with no ticket, which its memory no longer admits. The tests of feature bits 0, 2, 3 and 4. An alert's rule for nodes without a metric. `seals_broken` stays, at zero, since it is in the ABI.

## Tests

`InMemory.ANodeOf0…` in tests/lanes, and `AnOutdated…` in tests/registry and tests/transfers, use a node that makes 0.3's offer. The real releases were run by hand, on two hosts in network namespaces:

- 0.4.0 took and made a put of 1 MiB with no key, with a key, with `encrypt`, with `movers = false`, with one lane and one stream, with `zero_copy` and with `STILE_CREDITS=0`, on one host and on two. It took a Mooncake write and a NIXL `WRITE`.
- With 0.3 a lookup failed after 2 s, whichever end dialled, and the newer end named the step. So did `stile ping`, `connect` by name, Mooncake and NIXL.
- A holder of 0.3 that was cut off from etcd kept its name, and lost it once it was killed.
- The inbox's file of a killed agent of 0.3 gave all five of its blocks.
