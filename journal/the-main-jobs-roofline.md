# The main job's roofline

**Problem.** `free` should take 1.6 times the CPU time of one plain socket, and half its p99. It took 2.3 and about 1. Against d1fd20d7, its p99 also seemed 13% worse, and that of `full` was 5.5% worse.

**Result.** The targets are missed, and on this machine they lie beyond its limits. `full`'s loss is [partly undone](credits-in-an-all-to-all.md), and `free`'s did not show again.

Figures are from a virtual machine with 32 Zen 3 cores, with a key and no movers, unless marked. Ratios are [paired](a-paired-yardstick.md), with 95% intervals. No block was wrong.
The variants' code and the scripts were not kept.

## The slowest trains wait for memory

In the scoreboard's `free`, seed 1, the five slowest trains each overlap eight to eleven others. A train's time for a block follows that number, over Stile and plain sockets alike:

| Trains at once | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Stile, µs a block | 597 | 757 | 957 | 1,059 | 1,240 | 1,383 |
| One socket | 688 | 814 | 981 | 1,142 | 1,376 | 1,388 |

So ten pairs at once show what limits p99. Three rounds each:

| Over Stile | CPU | Train time |
|---|---|---|
| One socket | 0.52 ±0.10 | 0.84 ±0.29 |
| Three sockets | 0.77 ±0.06 | 0.95 ±0.04 |
| Stile with no key | 0.99 ±0.07 | 0.97 ±0.05 |
| ...with one I/O thread | 0.75 ±0.19 | 0.90 ±0.27 |
| ...with lent pages, so one copy fewer | 0.83 ±0.04 | **0.82 ±0.03** |
| ...landing by ordinary stores, which first read each line | 1.09 ±0.07 | **1.11 ±0.07** |

Less computing gains no time, and only the last two rows, which change the traffic to memory, do. The machine moves about 5,000 blocks a second whoever sends them.
A block is stored three times: by the harness, into the socket and into the region. That is 31 GB/s, of [the 42 that all cores together can store](awake-at-the-fence.md#the-roofline), beside four reads.
Plain sockets make the same three stores. **So a p99 of half theirs would need more than the memory can do,** and the best that TCP allows here is about 1. The virtual machine has no counters of memory traffic, so this is inferred.

## CPU time

µs a block at both ends, in one profile each of the first six seconds of `free`. Profiling adds a tenth or more.

| | Stile | One socket |
|---|---|---|
| The harness fills and checks | 582 | 487 |
| ...and hands blocks between its threads | 254 | 6 |
| The kernel's two copies | 770 | 697 |
| The rest of TCP, and its pages | 876 | 460 |
| Signing and checking | 683 | |
| The last copy | 232 | |
| Our own code | 372 | 16 |
| Our sleeping and waking | 159 | 38 |
| Page faults and unmapping | 99 | 2 |
| Calls that move no bytes | 60 | |

A block takes 92 system calls and 16 context switches. On six Zen 5 cores that was 108 and 16, of which the harness's crew made 38 and 9.

With the same harness threads on both sides, one socket takes 1.63 ms, three take 2.17, and Stile takes 3.34. UMAC takes 0.26 ms at each end even in cache, and the last copy 0.10 at best.
**So three signed lanes cannot go below 2.8 ms, or 1.7 times one socket,** and Stile is a fifth above that. What is left is our own code on cold caches, where no function has over 0.5% of a block.

| Over one socket | CPU |
|---|---|
| The scoreboard's harness | 2.45 |
| The even harness. This is the harness's gain, and none of Stile's | 2.04 |
| ...over three sockets | 1.54 |

## What was tried, each by itself

| On `free` | CPU | Train time | |
|---|---|---|---|
| **Threads keep their buffers between bursts**, and `schedstat` open | 0.978 ±0.033 | 0.968 ±0.049 | |
| ...the buffers alone, on a noisier host | 1.008 ±0.027 | 0.988 ±0.041 | Kept, for the count below |
| Huge pages for them | 0.985 ±0.012 | 1.011 ±0.062 | 4 MiB a thread |
| AEGIS-128L of libsodium 1.0.22 in place of UMAC | **0.931 ±0.035** | **0.915 ±0.069** | See below |
| Encrypting by AES-OCB of libgcrypt 1.10, likewise | 0.963 ±0.041 | 0.945 ±0.091 | A new library, for too little |
| Six streams at most | 0.986 ±0.013 | 1.000 ±0.022 | A lone fenced pair loses a tenth of its rate, for a fifth less CPU time |
| Widening at once | 1.170 ±0.072 | 1.044 ±0.010 | |
| Writes of 128 KiB | 1.012 ±0.014 | 1.030 ±0.044 | |
| Shares of 344 KiB, to whichever lane is free | 1.029 ±0.041 | 1.035 ±0.034 | |
| Lanes take shares strictly in turn | 1.020 ±0.030 | 1.120 ±0.069 | |
| Half the window; twice | 1.011 ±0.044; 1.017 ±0.097 | 1.09 ±0.12; 1.00 ±0.09 | |
| No reading ahead on three streams | 1.01 ±0.16 | 1.09 ±0.19 | |
| A low-water mark for every bundle | 1.010 ±0.030 | 1.012 ±0.062 | |
| A thread takes two adjacent cores | 1.024 ±0.036 | 1.025 ±0.056 | |
| ...takes odd cores too | 1.024 ±0.046 | 0.98 ±0.19 | |
| ...never leaves its core | 1.006 ±0.081 | 0.998 ±0.053 | |

**Kept buffers.** With trains of 40 blocks 1.5 s apart, a block took 7.2 and 6.5 page faults in two runs, against 11.5 and 12.2, setting up included. The gain in time is too small for the yardstick to see, on `short` too (0.997 ±0.084 of the CPU time).
A thread keeps them only once it has had to map them again within four seconds, so a node that had one burst is as small as before.
`schedstat` is not kept open: that is 0.3% for a descriptor on every thread.

**AEGIS is the one gain left,** for processors without 512-bit carry-less multiplication. It needs libsodium 1.0.19, and Debian 12, on which Stile is built and tested, has 1.0.18.
It would be a fourth `Signer` and a cipher bit. On Zen 5, where GMAC signs 2 MiB in 0.10 ms, a noisy run showed no gain. Prefetching between steps of either present MAC made it slower or no faster.

## Fewer lanes on a full host

**The wrong guess** was that a node which is short of cores should keep a train to fewer threads.

| While either end is starved, fenced blocks go | Ten pairs: CPU | ...p99 | `free`: CPU | `cores`, p99 in ms: three runs |
|---|---|---|---|---|
| As ever | | | | 27, 34, 37 |
| Whole, each by one lane | 0.922 ±0.032 | 1.061 ±0.031 | 0.993 ±0.027 | 28, 25, 38 |
| All by one lane | 0.876 ±0.024 | 1.062 ±0.045 | 1.004 ±0.034 | 23, 36, 31 |

The time that is saved was spent waiting for memory anyway. And beside a spinning thread on each of six Zen 5 cores, a pair fell from 801 blocks a second to 642 and 384, since each of its threads earns a share of a core. Neither was kept.

`cores` is a queue: Stile uses 2.4 to 2.7 of its four cores where sockets use 1.2, so its p99 is 3.5 to 4.2 times theirs. To halve that takes the CPU time that the table above cannot give.

## Against d1fd20d7

| `free` with port faults, seven rounds | CPU | Train time | p99 |
|---|---|---|---|
| d1fd20d7 over this | 0.995 ±0.023 | 1.171 ±0.014 | 1.13 ±0.17 |

So trains take 15% less time than in the release, and there is no sign of a worse p99. The scoreboard's p99 is of one or two bursts that fill the machine, and three runs of it cannot see 13%.

## One pair

| Medians of four or five runs | Stile | Plain sockets |
|---|---|---|
| A lone block, µs, in one sitting | 776; 600 with no key | 436 on three sleeping threads |
| ...in a noisier one | 961 | 565 on three sleeping threads; 174 on twelve that spin |

The target for a lone block is 2.5 times the last figure. Three sleeping plain sockets take 3.2 times it themselves, with no key.

| A stream at `--depth 32`, three runs | Blocks a second | CPU, ms a block |
|---|---|---|
| Stile, fenced | 4,737 (4,574-4,819) | 2.86 |
| ...with a release | 7,695 (6,943-8,638) | 2.90 |
| Plain sockets, nine threads | 6,140 (5,439-6,516) | 1.64 |

So the fenced rate is 0.77 of these sockets' and 0.62 of a release's, against a target of 0.85. That is not comparable with the earlier 0.59, which had another driver, and it flatters Stile:
on twelve threads this driver's sockets fall to 2,780, for a reason that was not traced. Behind a fence one block lands at a time, which [allows about 6,400 a second](awake-at-the-fence.md#the-roofline) here. `busy_poll` gained nothing: 3,616 against 3,780 in one sitting.

## The scoreboard and the bindings

These are of the final code, on a quiet host. The scoreboard's rows are one run each, and the bindings' three. None has moved [since they were last timed](timing-credits-and-pinning-together.md) by more than its noise.

| | |
|---|---|
| `free`, over one socket: p99; CPU | 0.93; 2.19 |
| `short`, likewise. Its p99 is [a handshake](a-cold-train.md#what-limits-it) | 2.5; 1.46 |
| `python_pair.py --depth 8`, handoffs a second | 3,895 (3,667-3,951) |
| `python_nixl.py`, ms: `prep_xfer_dlist`; `make_prepped_xfer` of lists; `transfer` | 5.1 (5.0-8.3); 5.6 (5.5-7.8); 0.10 |
| `python_mooncake.py`, ms | 112 (112-113) |
