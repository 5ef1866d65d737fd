# Hashing bytes that are in no cache

**Problem.** [Checksums](checksums-in-the-inbox-file.md#every-block-and-the-agents-own-copy) more than halved the rate of an agent's inbox, and [digests](weights-by-content.md#cost) slowed a fetch of weights by half or more. No check was to be weakened, and no format changed.

**Result.** An offer takes under half the time, and a fetch has up to half of its loss back on one machine, and up to a third on the other. **The inbox is nearly where it was.**

## Method

Two machines: 32 quiet cores of an AMD EPYC, and three cores of a Sapphire Rapids Xeon whose others were all busy. Each figure is a median and a range, of four runs on the EPYC and three on the Xeon, with all builds in turn. A key is set. Each change is by itself unless its row says otherwise. All this was before the new search and handshake were merged, and was not repeated after.

    PYTHONPATH=build/python python3 bench/python_agent_inbox.py build/stile --blocks 4000
    PYTHONPATH=build/python python3 bench/python_weights.py --receivers 1 --mbit 0 --mib 1024

`STILE_MOVERS=0` gave the figures for lanes. 0.4.0 ran the first of these scripts too.

The hash already had the widest vectors. It waits for memory, since payload lands past the caches. On the Xeon 2 MiB took 235 µs from memory, 100 µs from the last cache, and 173 µs only to read a word of each line.

## The inbox

| Blocks of 2 MiB a second | EPYC, lanes | EPYC, mover | Xeon, lanes | Xeon, mover |
|---|---|---|---|---|
| 0.4.0 | 4,120 (3,720-4,640) | 4,770 (4,600-5,110) | 1,630 (1,620-1,650) | 2,540 (2,440-2,740) |
| Before | 1,900 (1,890-1,940) | 2,130 (2,080-2,230) | 1,070 (1,060-1,110) | 1,260 (1,250-1,320) |
| **Prefetch 8 KiB ahead, into the second cache** | 1,910 (1,810-2,010) | 2,040 (1,930-2,090) | 1,130 (1,090-1,170) | 1,310 (1,310-1,430) |
| Land in the cache (with prefetching on the Xeon) | 1,890 (1,880-2,000) | 2,080 (1,900-2,200) | 1,160 (1,140-1,260) | 1,480 (1,420-1,630) |
| Prefetch, and three threads help the agent | 2,160 (2,130-2,180) | 2,380 (2,230-2,560) | | |
| To find the limit: the program checks nothing | 2,070 (2,040-2,140) | 2,270 (1,990-2,490) | 1,150 (1,120-1,200) | 1,350 (1,310-1,360) |
| And the agent hashes nothing | 4,140 (3,780-4,660) | 4,980 (4,940-5,010) | 1,670 (1,580-1,700) | 2,190 (2,120-2,370) |

So the agent's pass is the limit, and the program's costs little. The agent's adds about 250 µs to each block on the EPYC, which hashes that much in 130 µs. It runs in the commit's handler, under the session's lock, so none of that sender's next block lands meanwhile. The rest is probably the other lanes' threads, which sleep on that lock after 50 µs and must be woken; that was not measured.

**Helpers.** XXH3 adds up each KiB whatever came before it, and only then scrambles the total. So threads can hash the end of a block while the handler hashes the front, with the same value and no waiting. We expected half as much again, and got 13%. That is not worth three threads and xxHash's private functions. [The patch](variants/hash-a-block-on-several-threads.patch) is for x86-64 with AVX2.

**Landing in the cache** helped only the Xeon, and would need a flag from the region down to every copy.

**Hashing while copying** was not built. The sums would have to follow every way in which bytes land or land again, and one wrong sum loses a confirmed block.

**What stands in the way.** A call's handler cannot answer later, or run without its session's lock. With either, one block could be hashed while the next lands. Separate senders already hash side by side.

## Weights

| ms for 1 GiB | EPYC, fetch by lanes | By the mover | `offer()` | Xeon, fetch by lanes | By the mover | `offer()` |
|---|---|---|---|---|---|---|
| 0.4.0 | 130 (123-134) | 94 (85-99) | 2 | 214 (202-263) | 104 (97-149) | |
| Before | 180 (171-184) | 129 (115-136) | 66 (64-72) | 304 (298-389) | 231 (221-254) | 138 (132-139) |
| **Prefetch** | 171 (162-179) | 134 (129-147) | 71 (65-87) | 307 (301-375) | 203 (198-209) | 105 (92-109) |
| **Check one read in a turn** | 159 (153-170) | 117 (106-124) | | 293 (289-341) | 204 (178-205) | |
| Both | 162 (153-172) | 127 (113-134) | | | | |
| Three threads help (**kept for offers**) | 168 (151-173) | 131 (115-142) | 26 (24-29) | | | |
| All three | 168 (148-183) | 116 (114-118) | 30 (28-31) | | | 57 (45-58) |

In four later runs on the Xeon, the first two together took a fetch from 313 to 270 ms by lanes, and from 201 to 147 ms by the mover. 0.4.0 took 233 and 102 ms.

- A fetch used to check every read that had landed before it issued another, so its window ran dry while it hashed.
- Prefetching gains the Xeon 5 to 25%. On the EPYC it is within the noise, or costs up to 8%.
- Helpers made no fetch faster, and took CPU time. So one starts for each 16 MiB, which is more than a read has. They last only for that `offer()`.
