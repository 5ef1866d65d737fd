# Short pages, unaligned slices, and the start of a long batch

**Problem.** Pushed slices reached 0.37 to 0.69 of the rate of 64 KiB pages, where the aim is a half. And 8,192 pages of 4 KiB took 1.55 times as long as over plain sockets, where the aim is 1.5.

Unless said otherwise, figures are from 32 quiet cores of a Zen 3 virtual machine, with a key: medians and ranges of three runs in turn. The variants' code and the trace were not kept.

## Slices

| Pushed, over pages of 64 KiB | 16 slices of 256 bytes | 64 | 256 |
|---|---|---|---|
| From C++ | 0.58 | 0.88 | 0.91 |
| From Python, on another host | 0.39-0.43 | 0.47-0.67 | 0.57-0.65 |

The guess was the session's lock, under which slices are listed. But reads of 4,096 or 16,384 slices, in place of 1,024, gained under 3% for the first two columns.
A large NumPy array begins 16 bytes into a cache line, and the C++ program's memory does not. Such slices cannot be stored past the caches, so each store waited to read its line.

| The last copy alone, GB/s on one core of a busy Zen 5 | 16 of 256 bytes, 16 bytes in | 16 of 160 | Pages of 257 | Of 1,000 |
|---|---|---|---|---|
| As it was | 6.3 | 3.9 | 2.6 | 5.4 |
| Prefetching both ends of the eighth slice ahead | 7.6 | 5.5 | 4.5 | 6.7 |
| ...of the sixteenth, and streaming the lines between | 11.3 | 7.2 | 5.8 | 13.0 |
| **Prefetching all of the sixteenth** | 9.3 | 7.0 | 8.4 | 12.5 |

Aligned slices do 12.4.

**That was not the limit either, and the aim is missed for pages of sixteen slices.** From Python, with everything in this entry, they were pushed at 5.3 GB/s (4.6-5.4), from 5.1 (5.0-5.6): 0.39 of whole pages. With 64 slices it was 8.2 (8.2-8.6), from 8.7 (7.9-9.0): 0.61.
On eight cores of the Zen 5, where CPU time is the limit, unaligned slices went from 4.4 (4.2-4.9) to 5.4 (4.9-5.5) in five runs; but whole pages, which nothing touched, rose by an eighth too.
The prefetch stays for what it saves the copy. Why Python's slices are slower than those of the C++ program is not known. Sixteen slices are a page of 4 KiB, and from C++ they move within 5% of the rate of such pages.

## Short pages

| ns for each of 100,000 pushed pages; each row has those above it | 64 bytes | 100 | 257 | 1,000 |
|---|---|---|---|---|
| Before | 300 (287-351) | 338 (331-354) | 289 (261-310) | 351 (334-360) |
| A read of 256 pages takes one byte more, not 64 KiB to be copied under the lock | 308 | 314 | 250 (227-254) | 320 (319-324) |
| The sender prefetches eight short pages ahead, not two | 286 | 346 | 225 (216-239) | 319 |
| Pages are bulk from 64 bytes, not 256 | 228 (206-248) | 253 (229-274) | 224 | 320 |

Pages of 8 bytes are better inline, at 156 against 172. The last row also prefetched the ends of places, which by itself changed nothing.

## Pages of 4 KiB

A trace showed the twelve streams beginning 0.55 to 2.6 ms after the call, each busy for 2.1 ms, and each waiting 0.7 to 1.0 ms for the endpoint's lock. So the start was tried, with fifteen transfers in a run:

| By itself, ms | Write | Read |
|---|---|---|
| Plain sockets | 2.90 (2.75-3.07) | 3.70 (3.62-3.85) |
| As it was | 4.46 (4.15-4.51) | 5.32 (5.29-5.99) |
| The caller wakes the lanes, as it does for a block | 4.07 (4.00-4.21) | 5.19 (4.92-5.69) |
| The endpoint's task yields after each 1,024 requests | 4.78 (4.45-5.04) | 5.69 (5.40-7.28) |
| ...and lanes queue no more while they have plenty | 4.52 (4.45-4.78) | 5.42 (5.12-6.11) |
| Extra streams open with their whole window | 4.57 (4.03-4.95) | 5.64 (5.17-6.84) |
| They carry from 4 MiB on | 4.67 (4.59-4.92) | 5.80 (5.45-5.90) |
| Prefetching requests and their places in the queue | 4.42 (4.17-4.62) | 5.72 (5.71-5.82) |
| Queueing 256 at a time | 4.49 (4.36-4.76) | 5.52 (5.16-5.92) |
| Spinning for a lock for 200 µs, not 50 | 4.14 (3.89-4.29) | 5.09 (5.08-5.54) |

**None is kept, and the aim is missed, at about 1.55 both ways.** The first was the best of eight noisy rows, so it was timed again, with six transfers in a run: writes took 4.20 (3.94-4.60) against 4.36 (4.20-5.22),
and reads 6.09 (5.89-6.52) against 5.44 (5.18-8.07), beside 2.97 and 3.55 for plain sockets. It also made the call 0.2 ms longer, and was taken out again. Longer spinning would cost crowded machines CPU time.
The wider window had looked like a gain of a sixth in an earlier series, and yielding, with the caller's wakeup, had nearly halved the start in a trace on eight cores. Both were committed, on the branch `pages-start-sooner`, before this series.

A stream's 2.1 ms of gathering, signing and sending, with half a millisecond to start and a quarter to drain, puts the floor near 2.9 ms. The rest is the lock. It would take one operation for a whole list of pages to remove that.
