# An offer is known by its content

## The problem

A fetch trusted a name and a number. Independent models that tried 0.4.0 as users got five kinds of wrong model, each with success: [another rank's shard](bugs/weights-seed-leads-to-another-rank.md), [a dead trainer's bytes](bugs/weights-fetch-takes-an-offer-that-no-seed-has.md), [one of two offers](bugs/weights-two-offers-split-a-fleet.md), [another type](bugs/weights-of-another-type-or-shape-are-accepted.md) and [a relay's own changes](bugs/weights-relay-passes-on-its-own-changes.md).
[Digests of chunks](weights-that-change.md) cured only the last. In the first three the fetch had the wrong offer, whose digests matched.

## Who says which offer

| | |
|---|---|
| Mend the rule by which a member takes an offer from a message | Not built. An answer comes by a new call from any address, so only a serial number ties it to a seed, and a referral could lead to anyone |
| **Ask each seed, and take the call's result** | Chosen. The transport says who answered, and when nobody will. A member is made with its offer, so three of its states and both ways of adopting one are gone. It also tells a seed that cannot dial back, or is of 0.4.0, from one with no offer |

## How long to wait for the other seeds

| | |
|---|---|
| For all, before any read | Not built. A dead seed would add two seconds to every fetch |
| Not at all | Not built. A small set lands before a second seed has answered |
| For a fixed time | Not built. On a busy machine a living seed is late, and the fleet splits just then |
| Ask each only once | Not built. Workers usually begin before the offers. One then hears "mine" from A and "none yet" from B, and another the reverse |
| **Ask again after the choice, read meanwhile, and succeed once each has answered or failed** | Chosen. Of two fetches that choose differently, the later sees the earlier's offer. Reads wait up to 100 ms, so that a disagreement usually leaves the tensors untouched |

No design can compare a seed that cannot be reached, or that offers only after the fetch has succeeded, and still let one seed be enough. Such fetches differ, but each has its own seed's bytes.

## Types

Their digests travel beside the keys, eight bytes a tensor, and are read only if the two ends' differ. Reading the seed's whole manifest was rejected, since each receiver of plain bytes would load the seed's link with it. An offer with no types agrees with one that has the same bytes and some, so a trainer in C can stand beside one in Python.

## What it does not guard against

The hash is XXH3, as in the lanes. A member that runs Stile cannot pass other bytes for an offer's. One that lies in a program of its own fails the receiver's last check, unless it has made a collision on purpose. BLAKE2b would stop that too, but is far slower, and such a member has the cluster key, with which it could pass for a seed.

## The history's one failure

The weights' history once failed in 24 runs, and its output was not kept. It did not come back in 120 runs of 0.4.0, with 70 seeds and up to three at a time on three busy cores. **The cause is still unknown.**
A commit of that hour made the driver say how a node had ended, which suggests that a node's process did, and not that a rule was broken. A rebuild of the Python module while the history restarts a node would do that, but this is a guess.

The history also stood still once on this code, for over 90 s, until it was stopped. That was in `kill_the_seed`, in the wait for the latecomer, whose seeds are the dead trainer and a straggler. No process was left to examine. It did not come back in 51 more of that episode, and **is not explained.** Either the question to the dead seed never ended, or the stragglers never read on from the one holder.

A later search did not bring it back, in 201 more episodes on three busy cores, and in 4,000 on the virtual clock with random pauses of up to half a second. It did narrow the two.

- **The stragglers** could [follow each other in a ring](bugs/weights-relays-follow-each-other-in-a-ring.md), for up to 27 s in those runs. But at half its timeout, 60 s there, each asks every member directly. So a ring would not last 90 s.
- **The question** fits better, since an unsettled fetch waits out its whole timeout. When that run was made, `peer_restarted` never settled a seed, and the history's address of the trainer names a process that has been replaced. Two commits of the next minutes changed that: the question goes on by a reset, and a second such answer settles the seed. With both undone, today's transport stalls at once, though earlier in the episode. With only the second undone, 63 episodes passed. So that is the likely cause, and it is not proved.

## Cost

300 tensors between two nodes of one process, with a key, on three cores of a Zen 5 machine whose others were all busy. Each figure is the median of three versions, and old and new took turns. The GPU is the stand-in, whose copies are the CPU's, so nothing is known of a real one.

| ms | 0.4.0 | Now |
|---|---|---|
| `offer()` of 1 GiB on the host | 3 to 4 | 151 to 175 |
| Its fetch, with the same-host mover | 169, 120, 123 | 260, 253, 247 |
| Its fetch, over TCP | 368, 266, 259 | 381, 390, 387 |
| `offer()` of 256 MiB on a GPU | 4 to 6 | 85 to 89 |
| Its fetch into a GPU, over TCP | 315, 299, 308 | 383, 377, 369 |
| A fetch of 1,000 bytes | 0.5 to 0.9 | 0.8 to 1.2 |
| A fetch of 8 MiB, one of whose two seeds is dead | 180, before this change | 2,030 |

Nearly all of it is the chunks' digests, which one thread took at under 7 GB/s here, and at 17 GB/s [on a quieter day](weights-that-change.md#cost). The questions add about 0.2 ms. Some of this has [been won back](hashing-from-memory.md#weights).

Weights do not pass between this release and 0.4.0, which has no digests. A fetch from such seeds is refused at once, and one of 0.4.0 gives `not_found`.
