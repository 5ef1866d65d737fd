# Gets and small pages

**Problem.** Inference engines move up to 120,000 scattered pages in a transfer, and vLLM pulls them. Gets ran at a third of the
rate of puts, and pages of 1,152 bytes at 0.12 of the rate of 64 KiB ones. Both were copied under a lock at each end, so three threads did the work of one.

All rates are GB/s from `pair --depth 8 --threads 3 --page-bytes N`, with and without [`--pull`](../docs/internals/pair.md#scattered-pages). The machine is
a virtual one, on which the same program runs at 7 or at 10 GB/s from one second to the next. So the worst figures are mostly the machine's.

| Page | Puts before | Puts now (worst) | Gets before | Gets now (worst) |
|---|---|---|---|---|
| 64 KiB | 9.2 | 9.2 (6.6) | 3.4 | 7.4 (5.7) |
| 4 KiB | 6.7 | 7.3 (5.4) | 2.6 | 6.7 (4.9) |
| 1,152 bytes | 1.1 | 4.9 (4.0) | 1.7 | 4.6 (3.0) |
| ...200,000 in a batch, at depth 2 | 1.3 | 4.0 (3.8) | 1.6 | 3.8 (3.8) |

"Now" is the median of 17 rounds; "before" and the last row are of three. Ratios within each round:

| | Median (worst) | Target | |
|---|---|---|---|
| Gets over puts, 64 KiB | 0.83 (0.60) | 0.85 | **missed** |
| ...4 KiB | 0.94 (0.66) | 0.85 | |
| ...1,152 bytes | 0.90 (0.66) | 0.85 | |
| Puts of 4 KiB over 64 KiB | 0.80 (0.59) | 0.75 | |
| Puts of 1,152 bytes over 64 KiB | 0.57 (0.43) | 0.35 | |

These puts have a fence after each block and the gets have none. With `--release`, puts of 64 KiB were 10 to 20% faster.

## Gets

A get must be copied once at the target whatever we do: the region may change between a checksum and the kernel's copy.

1. *Hand the region's slices to the sealer, which copies them to its scratch buffer.* A socket can fill in mid-reply, and a revocation must not
   wait for it. So the rest of the frame needs a copy after all, or a status behind the bytes. Not built.
2. *Read replies straight into the caller's buffers.* That saves a copy, 9 to 12% of the origin's time. But a reply can then stall half way, so its
   twin must wait, or take over, or leave a mixture. And it is the target that is the bottleneck. Not built.
3. **The protocol lists the copies, and the driver makes them with no lock held.** Replies on the wire are as they were. A copy cannot stall, so the
   first whole reply wins and no twin waits.

That alone gave 5.4 against 10.1 for puts, with only four of six threads' time in use. A lane takes work while its socket has room, and for gets it always has.
So the first lane to wake asked for the whole window. With the rule that a lane leaves gets to a sibling that is owed less, it was 7.5.

What is left at 64 KiB is the target's copy: it spends 350 ms of CPU on a GB, where the sender of puts spends 310.

## Small pages

Inline puts could have been copied outside the locks too, but they are copied four times. Bulk puts already have all that is needed, so the puts
of a long batch are now bulk from 256 bytes on. Lone puts, which programs poll as flags, are as they were.

The sealer copies short slices together, into one chunk. For 4 KiB pages that gave 6.9, against 5.3 with a seal and a slice for each. It ends no chunk
inside a short slice, so a page is still checked in full before any of it lands.

Gathering cold pages on one core, in GB/s:

| | 1,152 bytes | 4 KiB | 64 KiB |
|---|---|---|---|
| Checksum in place, no copy | 5.6 | 9.2 | 11.6 |
| `memcpy` | 8.2 | 9.1 | 12.2 |
| **...after prefetching up to 4 KiB of the page after next** | 10.9 | 12.0 | 12.1 |
| ...or 256 bytes of the fourth ahead | 8.8 | 9.9 | 12.2 |
| A loop of our own, with a prefetch for each line | 4.8 | 4.8 | 4.9 |

Small operations, medians of 24 runs in millions a second: `--op small` 4.65 before and 4.63 now, `--op fetch-add` 5.45 and 5.34.

## Wrong guesses

- The first version was slower than the old one, at 2.7. With GCC's library `std::ranges::copy` from `const std::byte` is a loop over bytes; `std::copy` is a `memmove`.
- A wider receive buffer at the origin, as the target has, did not help: 5.9 against 6.4.
- Two vectors and a count in every target channel took an idle peer over its limit. They now exist only while there are gets.
- A get counts as applied only after its copy, so one that was fenced behind its neighbour looked early, and closed the connection. No real origin
  sends that, but a hostile test does. It now waits.

## Not done

Gets [take no turns](taking-turns.md). That needs the origin to see congestion in how its replies arrive, and a train of gets to stand in the
opposite lines: among the origin's arrivals and the target's departures.
