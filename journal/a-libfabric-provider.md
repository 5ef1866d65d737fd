# A libfabric provider

**Problem.** Unmodified MPI programs should run on Stile, through a layer that adds no protocol. Open MPI asks
little: RMA and atomics on one RDM endpoint, keys from the provider, and a name of 64 bytes. Three things did not fit.

**Virtual addresses.** Stile names a byte by key and offset, and only the target knows where a region begins.

| Option | Why not, or why |
|---|---|
| Put the base in the key | All 64 bits are random, because the key is the right |
| Ask the target for the base | A protocol of the provider's own, and a wait inside `fi_write` |
| Require `FI_MR_RAW`, whose keys carry a base | Leaves out `FI_MR_BASIC`, and whoever just passes a pointer and a key |
| **Let a region's offsets begin anywhere** | Chosen. One subtraction at the target |

At first it had a price. Each piece of a put said how many bytes follow it, so a put that overran the end wrote nothing. None said
how many came before, so a long put that began before such a region failed, but its later pieces could land inside. Pieces now say both.

**Errors that stick.** libfabric has no `reset()`. Resetting by itself after an error would let the add of a handoff
announce a block whose write had failed, unseen. Never resetting would make two seconds of outage permanent. libfabric
does have an endpoint enabled again after an error, so `fi_enable` is the reset. It is refused while an error is
unread, and it passes over a peer whose error has not been reported yet: otherwise going on after one peer's failure
could clear another's.

**One call, many operations.** A vector is several of Stile's operations, and only puts have a batch that is accepted
whole. So the provider does the counting, and sets Stile's own bound out of reach. What is left to refuse a part is an error
that has stuck; a flush then takes the part's place, and carries the error to the queue in order.

Every part has a tag, though a selective queue wants few of them. That is what frees injected buffers, and names each
operation that failed. A handoff still runs at 0.96 of the native rate at depth 1 and 1.04 at depth 8, so nothing cleverer was tried.

**A wrong guess.** The first test of `FI_FENCE` passed, and so did its negative control's thousand unfenced blocks: none
tore. Each block stalled one lane for 20 ms, but took under 2, so the stalls overlapped, and every fabric lane was always stalled. That
leaves the fallback, and one lane keeps order by itself. The test now lifts each fault, and sees three lanes connected, before the next.
With the provider's call of `fence()` taken out, all four tests of the fence then failed, three times out of three.
