# Slices as strides

**The problem.** Between unequal tensor-parallel sizes a page is a few hundred bytes of each token. Each slice was an operation, with a
descriptor, a sequence number and a turn under both ends' locks. On four busy cores `bench/python_slices.py` pushed slices of 256 bytes at
0.59-0.75 GB/s and pulled them at 0.64-0.80, beside 2.61 and 1.83 for pages of 64 KiB (one run).

## What was chosen

One operation of up to 64 KiB may have a stride at either end. It is still one piece: one sequence number, one rule for twins, one landing. Only the
places that turn an operation into spans of memory know of it, through `Place`. The lanes already took lists of spans, and the device's copier strides.

| Not built | Why |
|---|---|
| Pack above the protocol, and scatter in a call's handler | Two more copies, one of them under the session's lock, and a pull would need a fence |
| Several pages in one operation, with a list of offsets | A held put or a waiting get would have to own that list. It would help only pages of few tokens |
| A short last slice | It was written first. A device's copy has whole slices, so layouts that do not divide each other now use the finer side's stride alone |

A grant is asked once for the whole extent, and only if that fails for each slice. Tickets are asked for each, since a gap may be another writer's.

## What each step gave

The same four cores, after strides alone: 1.40-2.46 GB/s pushed and 1.54-2.39 pulled, beside 2.50 and 2.13. That looked finished, and was not.
On 32 quiet cores pages were pushed at 13.2 GB/s, and slices stayed at 2.7-3.4 however many a page had. A profile showed `mark_begun` called for each slice: a read that
reached its limit of slices took 64 KiB more, which was then copied under the session's lock.

The first version also copied such bytes past the end of a slice. The simulator failed in 4,618 of 10,000 seeds, as did three of four tests.

GB/s on those 32 cores with strides alone, with a cluster key. Median and range of three runs.

| A page | Pushed | Pulled |
|---|---|---|
| 64 KiB, whole | 13.15 (10.93-15.52) | 5.03 (4.80-5.48) |
| 16 slices of 256 bytes | 2.69 (2.64-2.87) | 4.90 (4.07-5.04) |
| 64 | 3.41 (3.37-3.50) | 4.48 (4.20-5.13) |
| 256 | 3.36 (3.29-3.89) | 4.34 (4.33-5.89) |

Pulls pass the aim of half the rate, though partly because whole pages are pulled slowly. Pushes miss it, at 0.20-0.26. Two changes followed: such a read takes one byte more
and not 64 KiB, and aligned slices are stored past the cache. They were timed only together. On four cores they made no difference beyond the noise. On 32:

| A page | `push` | `pull` |
|---|---|---|
| 64 KiB, whole | 8.39 (7.33-10.43) | 5.35 (5.12-5.70) |
| 16 slices of 256 bytes | 4.30 (4.27-5.01) | 3.79 (3.68-4.03) |
| 64 | 6.01 (5.70-6.83) | 4.17 (1.63-4.68) |
| 256 | 6.32 (6.10-7.86) | 4.84 (2.50-5.06) |

Pushes are now at 0.51-0.75. But this was another machine and a later commit, and whole pages were slower there. Against the earlier 13.15 they would be 0.33-0.48.
