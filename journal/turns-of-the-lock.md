# Gets, the inbox and turns of the lock

**Problem.** On twelve streams, scattered pages were read at under half the rate at which they were written, and an Outbox ran at 0.8 of puts with a release.
Neither used much more CPU time for a byte: they used fewer cores. So each end's lock was timed, by the place that took it.

Times under a lock are from eight cores of a busy machine. The rest is from 32 cores of a Zen 3 virtual machine, with a cluster key: medians of three alternating runs, with their range.
Each table is from another host, so compare only within one.

## Gets

For 8,192 pages of 32 KiB, puts took the origin's lock 700 times and held it for 6 ms. Gets took it 6,800 times, for 24 ms, of a read that lasts 34.

| Change, by itself | Such a read, ms |
|---|---|
| None | 39 (32-54) |
| **A stripe no longer ends at 64 gets.** They had counted as small operations, so lanes asked for 256 KiB at a time | 23 (21-29) |
| Replies in the middle of a flight, and above the floor, lead to no decisions | 29 (28-53) |
| A read begins in the same turn as the write before it, and only a lane that will take work collects requests | 40 (32-59) |
| All three, which halved the time under the lock | 28 (21-40) |
| ...with reads of up to 1 MiB | 21 (18-25) |
| ...with reads and batches of replies of 512 KiB (not kept) | 27 (21-33) |

The slow runs had another cause. A lane was presumed fast only if single reads found two pieces, which needs an origin that is *behind*. Otherwise one pause had it believed slow, it was asked
for a piece at a time, and it could never show two. A trace had all four streams of a lane at 17 to 43 MB/s for most of 2 GB. Now half a piece that follows the last read at 1 GB/s counts too,
a longer read counts for more, and one that finds all that was asked for is not held against the lane. Of about 2,500 bundles, 31 to 2,321 had been planned for uneven lanes, and now 0 to 170 are.

| With everything, but... | 32 KiB read, ms | 4 KiB write | 4 KiB read |
|---|---|---|---|
| (six runs) | 21.5 (19.5-26.9) | 4.1 (3.8-5.3) | 5.6 (4.8-6.5) |
| ...the old rule for a fast lane | 25.2 (23.0-26.9) | 5.4 (4.4-6.5) | 6.4 (5.3-6.6) |
| ...reads of 256 KiB | 19.8 (18.6-23.1) | 4.3 (4.3-4.7) | 5.5 (5.5-6.7) |
| ...the old prefetching | 21.0 (20.7-31.2) | 4.7 (4.5-4.9) | 6.3 (5.0-7.1) |
| Before any of this | 37.5 (35.7-49.0) | 4.8 (4.6-5.0) | 6.3 (6.1-6.4) |
| Plain sockets | 25.9 (23.9-28.2) | 3.1 (2.9-3.4) | 3.6 (3.5-4.1) |

So longer reads helped in one series and not in the next. They stay, for extra streams only, since they halve the turns. In this series `pair --pull --depth 16` went from 7.3 GB/s (7.1-7.4) to 13.2 (12.6-14.5).

**Both series had a mistake,** which the protocol's tests then caught: the last run of replies in a read was left for the target's acknowledgement to settle. It delayed completions, and changed no byte.
Mended, on a third and noisier host, the 32 KiB read took 20.9 ms (19.6-24.5), from 40.6 (37.6-68.9), beside 24.3 for plain sockets. `pair --pull` went from 6.5 GB/s (5.9-6.5) to 9.5 (9.0-10.3).
Pages of 4 KiB were written in 4.5 ms (4.4-6.4) and read in 6.6 (5.6-7.1), from 5.2 and 7.1, beside 3.2 and 3.6.

## Small pages and slices

Gathering was a quarter of all CPU time for slices. GB/s from cold pages, on one core of the busy machine:

| | 4 KiB | 32 KiB |
|---|---|---|
| `memcpy` | 5.0 | 9.6 |
| ...after prefetching 4 KiB of a later page, as before | 6.3 | 10.0 |
| ...in steps of 1 KiB, prefetching as much each time | 6.9 | 11.0 |
| **...of 512 bytes** | 8.4 | 11.9 |

The guess was that `rep movsb` is slow to a place just past a seal. The offset made no difference.
The target also records a read's pages as one range, and the origin walks a bundle's slices twice and not six times. Those were not timed by themselves.

**Reading 4 KiB pages misses its aim** of 1.5 times plain sockets, at 1.6 to 1.8. A page still costs about 0.3 µs under the origin's lock, to be queued, asked for, landed and retired by different cores.
That is 2.5 ms in a row, where the sockets need 3.6 for everything. Going lower takes one operation for a list of pages.
**Sixteen slices of 256 bytes** are such a page, and reach 0.37 to 0.55 of the rate of 64 KiB pages when pushed, and 0.56 to 0.70 when pulled. With 64 slices it is 0.47 to 0.69, and 0.80 to 1.08.

## The inbox

A commit held the session's lock for 20 µs longer than an add, partly to wake the receiving thread. That is now done once the lock is free, and the inbox's own lock spins before it sleeps. They were timed together.

| Outbox over puts with a release | Before | Now |
|---|---|---|
| `pair --depth 16` | 0.86 (0.82-0.90) | 0.92 (0.89-0.93) |
| `pair --depth 32` | 0.82 (0.76-0.87) | 0.93 (0.87-0.98) |
| `bench/python_inbox.py`, on two hosts | 0.89 (0.87-0.91) | 0.99 (0.97-1.00) |

Eight senders have a lock each, and gained nothing: 9,614 blocks a second (9,231-9,641) before, and 9,383 (9,297-9,550) now. **That misses 10,000.** At 3 ms of CPU time a block for both ends,
32 cores that also run the senders could move 10,700 if none were ever idle.

## Transfers

A transfer's batches complete in order, so with 32 MiB of them the endpoint's own window was not always full. With 64 MiB, pushes went from 10.9 GB/s to 11.1 and pulls from 7.7 to 8.2, which is within the noise.
The bound of 10 ms on what a short transfer waits behind is unchanged.

| Over plain batches of the same pages | Push | Pull |
|---|---|---|
| C++, 32 pages of 64 KiB, sixteen at once | 1.04 (1.01-1.04) | 1.09 (1.01-1.18) |
| C++, 16 pages of 4 KiB, four at once | 0.90 (0.89-1.00) | **0.75** (0.71-0.86) |
| Python, 512 pages of 64 KiB, four at once | 0.91 (0.89-0.91) | **0.86** (0.86-0.90) |
| ...by `stile.nixl` | **0.79** (0.72-0.83) | **0.87** (0.79-0.91) |
| Python, 32 pages of 64 KiB, one at a time | 0.92 (0.84-1.01) | 1.07 (0.80-1.20) |
| ...by `stile.nixl` | 1.16 (1.08-1.18) | 1.14 (1.12-1.30) |

The aim is 0.9. With several transfers at once, a completion wakes the dispatcher's thread and then the caller, which short pulls feel most. NIXL's caller can only poll: that flatters the last row,
and takes a core from the lanes in the fourth. Whether that is all of its gap is not known.

For 120,000 pages, `put_pages` and `get_pages` kept Python's other threads out for 25 to 35 ms, turning arrays into lists and back. They now read them without the interpreter's lock, and hold it only to queue the batch: 2 to 10 ms on the busy machine.
`put_batch` of 120,000 separate buffers still holds it for 9 ms. Transfers, pools and grants of as many pages held it for at most 1.2 ms.

## Fuzzing

Two minutes each of `inbox`, `nixl`, `signet`, `key_file`, `origin` and `target` found nothing. The first four have kept their corpora; the inbox's had been one input.
