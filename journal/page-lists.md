# A list of pages is one operation

**The problem.** Engines hand over thousands of scattered pages. 8,192 pages of 4 KiB took 1.58 times as long to write as over plain sockets, and 1.43 times to read. The aim was 1.3.

Unless said otherwise, figures are from a 32-core virtual machine, with a key: medians and ranges of runs in turn. No answer was wrong.

## Where the time went

A profile gave the bookkeeping of pages under 3% of the CPU time. But all of it is done under one lock at each end, on cache lines that another core wrote last: about 1 ms of the transfer's 4.5 at the origin.
Waiting for those two locks took another 9%. [Eight cheaper paths](short-pages-and-slices.md#pages-of-4-kib) had been tried, and none was kept.

| Option | |
|---|---|
| Join neighbours | Transfers do already. Scattered pages have none |
| One request in the submission queue, cut into pages later | No change to the wire, but each page keeps its place in the queue, its descriptor, its checks and its reply. Not built |
| A descriptor for a run of sequence numbers | Each connection could choose its form. But both ends index their state by number, so they would still walk every page. Not built |
| **One number for up to 32 pages** | It is to a list what a strided operation is to slices, and takes the same paths |

A number must mean the same bytes on every lane, and is given before any connection exists. So a list is kept whole only if the one process that it can go to has welcomed this endpoint with the feature.
Otherwise it is taken apart as it is numbered. That serves older peers, and costs a cold endpoint's first batches what they cost before.

Why 32: a list that spans several reads is checked again for each, which with tickets means the ledger for every page. At 32 that is a tenth of a read's pages.

`Place` was left alone, and lists got a type of their own. A mover or a device driver that overlooked a new field would have written a list as one range.

## What it gains

Between two network namespaces with 16 cores each, medians of three runs, and of five on another machine:

| 8,192 pages of 4 KiB, ms | Write | Read |
|---|---|---|
| Plain sockets, twelve threads a side | 3.03 | 3.72 |
| An operation a page | 4.55 | 5.84 |
| **Lists** | 3.86 | 4.56 |
| ...over sockets | 1.27 | 1.23 |
| The second machine: sockets; lists | 2.93; 4.10 | 3.66; 4.90 |
| ...over sockets | 1.40 | 1.34 |

So the aim of 1.3 was met on one machine, and missed on the other. What is left is signing, the last copy, and the streams' start.

Each interface on loopback, three runs, before and after all of this release's changes up to then:

| | Before | After |
|---|---|---|
| **8,192 pages of 4 KiB, ms** | | |
| A batch of puts | 5.36 (5.18-8.75) | 3.92 (3.90-3.96) |
| A push | 4.67 (4.11-4.87) | 3.43 (3.15-3.46) |
| A pull | 5.11 (4.95-5.14) | 4.31 (3.98-4.87) |
| NIXL, `WRITE` | 7.69 (5.72-7.98) | 5.17 (4.99-7.05) |
| NIXL, `READ` | 6.10 (5.86-6.33) | 5.00 (4.63-5.18) |
| Mooncake | 11.8 (11.4-12.5) | 10.1 (10.0-11.3) |
| **Pages of 256 bytes, ms** | | |
| 100,000 puts | 32.8 (27.5-33.2) | 14.6 (13.6-15.0) |
| 100,000 gets | 25.9 (24.8-27.6) | 16.6 (15.4-18.5) |
| Mooncake, two senders of 120,000 | 103 (100-110) | 74 (66-75) |
| **Python, four requests of 4,096 pages of 4 KiB at once, GB/s** | | |
| `put_pages` | 8.3 (7.6-8.3) | 12.4 (10.4-12.6) |
| `get_pages` | 6.0 (5.9-6.5) | 11.2 (10.1-11.5) |
| **Sixteen pages, µs** | | |
| Puts of 256 bytes | 152 (146-190) | 141 (135-217) |
| Gets of 256 bytes | 126 (114-157) | 145 (90-204) |
| A push of 4 KiB pages | 122 (122-223) | 156 (141-271) |
| NIXL, `WRITE` of those | 303 (292-363) | 343 (297-359) |
| Mooncake | 278 (252-303) | 275 (267-293) |
| **Blocks of 2 MiB, which have no lists** | | |
| The inbox with movers, blocks a second | 5,322 | 6,097 |
| The main job by the lanes at depth 8, blocks a second | 2,088 | 2,785 |
| ...at depth 1, µs | 631 (588-803) | 743 (592-758) |

The ranges of all the short requests overlap. The host was noisy during the main job's runs.

## The ledger

With several senders, each page misses the cache twice in [the ledger](one-ledger.md#a-second-look-at-the-cost). A list names its pages ahead, so those misses now overlap.

| Two NIXL senders of 8,192 pages, MB/s | Before | 0.3.0 | Lists | ...and the prefetch |
|---|---|---|---|---|
| 1 KiB, 32 cores | 1,860 (1,812-1,931) | | 2,508 (2,295-2,539) | 2,541 (2,476-2,768) |
| 1 KiB, two busy cores | | 1,246 (1,053-1,428) | 928 (825-1,314) | 1,038 (924-1,168) |
| 256 bytes, two busy cores | | 717 (638-850) | 478 (377-713) | 586 (375-731) |

The prefetch won six of eight pairs on two cores, which is weak evidence. The rate there is about 0.8 of 0.3.0's, which had no ledger for NIXL.

## What was missed

**Stile's own CPU time by reference is not under 0.09 ms for 2 MiB.** The origin takes 0.25 ms for a fenced block, the benchmark's own work included, and 0.26 in pages of 32 KiB. The target takes about as much beside its two copies.
Pages are not the cause: a piece holds only two of those. Over a third of the origin's samples are in waking a thread or being woken, which is dear on a virtual machine, and no function of ours has more than 3%.
One bundle for each block took the origin to 0.14 ms, but the rate from 5,392 blocks a second to 3,481, so it was not kept.

Pages in the origin's GPU memory are still an operation each.

## A wrong guess

Reads of 4 KiB pages on loopback took 3.48 ms, and not 4.57, when the oldest flight's replies also [waited for its end](../src/protocol/origin_receive.cpp) to be settled. But that was only because the endpoint then opened nine extra streams and not three, for 28% more CPU time.
Between namespaces it gained nothing, and on a slow link it would hide progress. It was not kept.
