# Checking every byte

**Problem.** An outside test put a relay between two nodes and flipped bits in it. They were applied and reported `ok`: wrong
blocks, wrong fetched values, writes elsewhere in the region. Only lent pages had a checksum of ours. The budget for
checking everything was 12% of a handoff's CPU time.

Two machines appear below, both 32-core AMD EPYC virtual machines: a Zen 3, and a Zen 5 with AVX-512. The Zen 3 swings by a
third between runs, so its figures are medians of runs made in turn.

## Which checksum

GB/s on one core, in chunks of 24 KiB:

| | Zen 3, in cache | From memory | Zen 5, in cache | From memory |
|---|---|---|---|---|
| **XXH3**, Debian's library | 50 | 20 | 82 | 28 |
| CRC32C, ISA-L 2.30 | 24 | 15 | 63 | 32 |
| XXH3 compiled in, AVX2, best of seven settings | 53 | 22 | 70 | 33 |
| `memcpy`, for scale | 50 | 21 | 115 | 34 |

XXH3 is faster on the slower machine, has 64 bits, and was linked already. We suspected Debian's build of it, and were wrong.

## Where to check

1. *In the region, after the socket read.* It saves a copy. But overlapping puts look like damage, unless the bytes are only peeked
   at and read again on a mismatch. And a damaged twin can overwrite the half of a put that a sound copy has already checked.
2. **In a buffer of the thread's, before the region.** Neither problem exists, damage never lands at all, lent pages need it anyway,
   and the protocol does not change. The copy onward bypasses the caches.

Three bare streams on the Zen 3 (56673e0, `experiments/checksums`), CPU µs for 2 MiB at both ends, medians of six:

| Sender | Receiver | |
|---|---|---|
| no check | no check | 987 |
| sums, then sends | in the region | 1,118 |
| the same | through a buffer | 1,098 |
| the same, 128 KiB a call and not 256 | the same | 1,220 |
| **sums, and gathers each seal beside its chunk** | **through a buffer** | 1,138 |
| the same with CRC32C | the same | 1,228 |
| copies to a buffer first | the same | 1,219 |
| the same | through a buffer, by `memcpy` | 1,267 |

So we built 2, and then the real pair cost 30% more, not 15%. Leaving out the copy onward, as a test, saved about half of that,
which seemed to say that 1 was right after all. So we put 1 into the real system too (8882580, with switches).
`pair --depth 8`, CPU ms a handoff, three sittings of eight runs each:

| | | | |
|---|---|---|---|
| No checks (2fcfc60) | 1.53 | 1.22 | 1.44 |
| **Through a buffer** | 1.88 | 1.67 | 1.78 |
| ...a whole share in one write | 1.87 | 1.67 | 1.80 |
| ...and summed after the write, while it is in cache | 1.84 | 1.59 | 1.71 |
| In the region, peeking | 1.94 | 1.71 | 1.80 |
| In the region, unsafely, the largest reads | 2.07 | 1.70 | 1.85 |
| ...with no sums at all | 1.69 | 1.20 | 1.42 |

**The wrong guess** was that the copy is the cost. The kernel copies into a warm buffer faster than into a cold region, by about what
the second copy takes. The cost is the sums: 15% of the samples, or 14 GB/s, since beside the copies they find little in the
nearer caches. Summing after the write gains 4%, but its seals would trail their chunks by a system call, and the receiver could pass nothing on until then.
Other sizes of read, larger chunks, aligned chunks and wider stores were all within the noise.

## What it costs

CPU time a handoff, over 2fcfc60's. The other changes of the time are in these figures too.

| | Zen 5, seven runs | Zen 3, three to five |
|---|---|---|
| One pair, flat out | +9% | **+25%** |
| One handoff at a time | +8% | **+32%** |
| One pair at 1,000 a second, ends of pieces checked | +5% | +13% |
| The same, every byte filled and checked | +6% | +12% |
| Trains among 32 nodes, with faults | | +11% |
| 512 nodes, 256 KiB blocks | | +3% |

The budget holds on the Zen 5, and on the Zen 3 under load that is spread out. A lone pair on the Zen 3 misses it, and its rate falls by a fifth,
from 4,540 to 3,650 a second: its six threads were already full. We found no design that does better there.

## Details that the format follows from

- **A seal ahead of each chunk, not of each write.** When a twin completes a put, the stalled lane finishes its frame with
  filler, which would break seals that had already left. With one chunk promised at a time, a full socket costs a copy of 24 KiB.
- **A seal checks itself.** Otherwise a flipped length leaves the receiver waiting, and nobody counts it.
- **24 KiB** fits the first cache. It also lets part of a piece land, which the tests of late writes depend on.
- **Reissues are sealed from a copy.** A caller that changes a buffer too soon would otherwise fail for ever.
- **Lent pages that do not match are not always damage.** We first asked the socket whether the origin had hung up. But `close()`
  returns before its sockets close, and a test saw the false alarm within an hour. Now the origin must be seen to dial again.
- **Buffers.** A thread's buffer, kept for good, failed the test of what an idle peer holds. Each connection's leftover, kept
  until it was idle, took 512 idle nodes from 13.2 to 17.4 KiB a peer. With both given back early it is 14.4.

## Left as it is

Damage closes its connection, so all that was behind it is sent again: twelve times the payload at one flip in 300 KB.
And the sender now reads a buffer before the kernel does, so a pointer to unreadable memory is a crash, as with `memcpy`.
