# Where the time goes on one machine

The main job with real blocks of 2 MiB, at commit ea3e00eb, with a key, default settings and a real fence. Movers are off, so every byte crosses loopback. No block was wrong.
The machine is a quiet virtual one with 32 Zen 3 cores. Figures are medians of three runs, with the worst in brackets. The host took some CPU time in one run, which gave nearly all the worst figures.
[A patch](variants/trace-the-phases.patch) adds the timestamps and the script, `bench/phases.py`. They were on in every run.

| Job | |
|---|---|
| `free` | The scoreboard's, seed 1: 309 trains of 22,303 blocks in 20 s among 32 nodes, while a port stalls, drops or dies about once a second. Every byte is filled and checked |
| A rush | Sixteen pairs each begin a train of 200 blocks at the same moment, likewise checked |
| A stream | One fenced train of 6,000 blocks, with only stamps checked |
| Lone blocks | 500 of them, 4 ms apart, likewise |

## The time, and the limit

All cores together [store 42 GB/s](awake-at-the-fence.md#the-roofline), which is 50 µs a block. TCP stores a block twice, in the socket and in the region, and a harness that fills it stores it once more.
So a block takes at least 100 µs of the machine, or 150. For the limit, trains that overlap share that rate equally, and one alone has all of it. That leaves out all signing, and every wakeup but two of 45 µs for a lone block.
Plain sockets on eight threads took 153 µs a block, with stamps.

| ms | Limit | Stile | Over the limit | One plain socket, no faults |
|---|---|---|---|---|
| `free`: the typical train | 18 | 51 (54) | **2.8** | 54 (61) |
| ...p90 | 72 | 142 (151) | 2.0 | 153 (173) |
| ...the slowest 1% | 206 | 266 (300) | **1.3** | 283 (327) |
| A rush | 480 | 563 (716) | 1.2 | |
| A stream | 600 | 916 (1,451) | 1.5 | |
| A lone block: typical | 0.19 | 0.82 (0.95) | **4.3** | |
| ...the slowest 1% | 0.19 | 1.65 (1.90) | 8.7 | |

| When nodes had finished, ms | Half | 90% | All |
|---|---|---|---|
| A rush | 546 (704) | 561 (716) | 563 (716) |
| `free`, whose last train is due at 20,038 | 19,106 | 20,065 | 20,084 (20,088) |

So there is no long tail among nodes. In `free` the trace decides when each finishes.

## The phases

Each moment of a train goes to the first thing that its oldest unfinished block still lacks, so the phases add up to the train's time. Each cell is the share of all trains' time, and then ms for the typical train and the slowest 1%. For the stream those are of a block.

| Waiting | `free` | A rush | A stream | A lone block |
|---|---|---|---|---|
| Behind the pair's earlier train | 5%; 0; 116 | | | |
| For the harness to fill and issue it | 1%; 0.4; 4.2 | 0%; 2.1; 4.5 | 0 | 7%; 0.06; 0.11 |
| For a slot | 0 | 0 | 0 | 0 |
| Connecting | 0%; 0; 2.7 | 1%; 3.8; 8.2 | 0 | 0 |
| Sending: until the origin has written its last byte | 11%; 5.5; 28 | 9%; 47; 78 | 3%; 0; 0.26 | **69%; 0.52; 1.21** |
| The fence: until the last connection that waited there goes on | 30%; 13; 91 | 40%; 209; 242 | 27%; 0.03; 0.18 | 0 |
| Landing: the rest is read, checked and copied, and the add applied | **53%; 26; 131** | **50%; 276; 303** | **68%; 0.09; 0.35** | 20%; 0.17; 0.62 |
| The signal: until the receiver sees its counter | 0%; 0.05; 2.3 | 0%; 0.07; 0.7 | 0 | 4%; 0.02; 0.13 |

A thread that is late at the fence may be asleep, waiting for a core, or reading ahead. So that row is not all loss: [a release in its place](an-idle-core-for-each-thread.md) saves a sixth.

## What the threads did

µs for a block, summed over both ends, from the kernel's accounts of each thread. They cover the whole run, which is up to the 90% and under 0.5% more. User and kernel time are sampled by ticks, so for lone blocks only their sum is given.

| | `free` | A rush | A stream | A lone block |
|---|---|---|---|---|
| I/O threads compute: signing, checking, the last copy, the protocol | 1,004 | 1,319 | 953 | 1,920, with the next |
| ...send and receive, in the kernel | 1,511 | 2,194 | 1,405 | |
| ...are ready, and wait for a core | 1,232 | 7,010 | 72 | 659 |
| The harness runs | 805 | 972 | 140 | 220 |
| ...waits for a core | 866 | 3,495 | 126 | 312 |
| Disk: major page faults. Nodes open no file of data | 0 | 0 | 0 | 0 |
| **Cores at work, of 32, while any train is** | 10 | 25 | 16 | 2.4 |

In `free` some train is under way for 7.2 of the 20 s. So the machine is 12% busy, and the rest of the time it waits for work to fall due.

## Why the last were last

The same three trains were the slowest in every run. None met a fault.

| Train | Blocks | ms | Its limit | Trains at once | Behind its pair's last | Sending | The fence | Landing |
|---|---|---|---|---|---|---|---|---|
| 98 | 200 | 327 (332) | 260 | 11.1 | 0 | 20 | 123 | 176 |
| 106 | 180 | 309 (320) | 209 | 9.6 | 147 | 5 | 64 | 85 |
| 109 | 200 | 302 (315) | 206 | 9.5 | 148 | 9 | 54 | 90 |

They had more work, and shared the machine's memory with ten others.

## What was tried

The largest item is the target's three threads, which read, check and land: 83% of the time of `free`. Next is a lone block's wait for cores. Each change is by itself, as a [paired](a-paired-yardstick.md) ratio. **None was kept, so the tables above are still today's.**

| | Job | CPU | Train time | p99 |
|---|---|---|---|---|
| Widening after 10 ms, not 100 | `free` | 1.204 ±0.038 | 1.000 ±0.046 | 0.97 ±0.13 |
| Reading ahead 96 KiB at a time, to notice the fence sooner | `free` | 1.013 ±0.022 | 0.990 ±0.041 | 1.01 ±0.09 |
| No pinning at all | Eight pairs | 1.000 ±0.032 | 0.997 ±0.040 | 1.03 ±0.10 |
| No groups of cores | Lone blocks | 1.020 ±0.055 | 1.083 ±0.090 | 1.04 ±0.15 |
| A random group | Lone blocks | 1.065 ±0.075 | 0.880 ±0.067 | 1.12 ±0.25 |
| [A group that no other process has](variants/lock-the-groups.patch) | Lone blocks | **1.124 ±0.053** | **0.859 ±0.047** | 0.95 ±0.15 |
| | `free` | 1.015 ±0.015 | 0.994 ±0.038 | 1.09 ±0.08 |

The last found the cause of that wait: both ends of a pair take the same groups, since Linux wakes one where the other runs. With it the I/O threads waited 38 and 68 µs for a block in two runs, not some 600.
But each wakeup then rouses an idle core, the main job may lose, and ends on separate machines never meet.

Padding records to whole cache lines was tried only in a sketch, on Zen 4. A copy that is out of line takes 2 to 14% longer there.

## What stands in the way

- **The slowest trains** are within 1.3 times the limit, and a rush within 1.2. Only fewer stores could shorten them, and TCP under promises 2 and 10 has none to spare.
- **The typical train** has three threads at each end, each with some 420 µs of work for a block. Four fifths of that are TCP, the copies and the signatures, by [the profile](the-main-jobs-roofline.md#cpu-time). More threads are no quicker within 50 ms, as the first row above shows.
- **A lone block** is two thirds sending, by three threads that have just woken. Three plain sockets, which sign nothing, take 0.53 ±0.05 of its time.
- **CPU time** stays at about twice one socket's, and a fenced stream at 0.66 of a released one: 5,493 blocks a second against 8,327.

## Two suspected regressions

**Transfers of 2 MiB, against dbb6e115.** They take up to 6% more CPU time at the default width, and the target's share 4 to 9% more. With one or four streams a lane they take no more. [Their new figures](explaining-transfers-and-links.md) are not the cause.
It is 87432979, which changed no decision, but made the origin hold its lock for less time. These are medians of runs in random order, by `pair --via transfers --page-bytes 65536`.

| Blocks a second; ms at the origin; at the target | dbb6e115 | Today | Without 87432979 |
|---|---|---|---|
| `--depth 8`, ten runs | 4,933; 1.78; 1.34 | 5,051; 1.70; 1.38 | 5,105; 1.78; 1.33 |
| ...with `--streams 5`, six | 5,318; 1.73; 1.34 | 5,468; 1.72; 1.40 | 5,498; 1.70; 1.32 |
| `--depth 32`, six | 8,263; 1.58; 1.31 | 7,908; 1.65; 1.40 | 8,446; 1.57; 1.28 |

The likely reason is that the origin now runs further ahead, so bytes wait in the sockets and leave the cache. A smaller window does make them cheaper, but no one size serves:

| The most in flight | 32 MiB, as it is | 18 | 12 | 8 |
|---|---|---|---|---|
| `--depth 8` | 5,580; 1.74; 1.37 | | 5,938; 1.73; 1.32 | 5,174; 1.58; 1.21 |
| `--depth 32` | 8,228; 1.58; 1.29 | 7,434; 1.54; 1.22 | 5,896; 1.35; 1.08 | 4,536; 1.26; 1.00 |

**So it is traced, and not removed.** That commit was for reads, which [waited for the lock](passes-over-the-paths.md).

**The scoreboard, against d1fd20d7.** Single runs of several rows side by side had shown 15 to 44% more CPU time, and `cores` falling behind. Each alone, three times in turn, showed 3 to 5% on average. That was not traced.

| CPU, ms a block; p99, ms | d1fd20d7 | Today |
|---|---|---|
| `cores` | 2.52, 2.49, 2.67; 42, 36, 45 | 2.72, 2.44, 2.73; 48, 28, 49 |
| `full` | 7.48, 7.17, 7.51; 6,303, 6,398, 6,290 | 8.14, 7.23, 7.80; 6,245, 6,133, 6,401 |
| `port` | 4.76, 4.39, 4.87; 184, 175, 186 | 4.78, 4.69, 5.07; 181, 170, 176 |

## The bindings

Between two processes with movers, as by default, and with [one thread for references](one-thread-for-references.md). Medians of three runs of `python_transfers.py` and `python_mooncake_calls.py`.

| | Python's pages | Transfers | NIXL | Mooncake |
|---|---|---|---|---|
| One page of 4 KiB, µs: write; read | | | | 128; 176 |
| Sixteen, µs | 345; 312 | 328; 328 | 252; 234 | |
| Pages of 64 KiB, GB/s: four requests of 512 at once, or for Mooncake one of 256 | 7.5; 16.0 | 8.9; 10.2 | 8.4; 11.7 | 7.6; 7.3 |

No binding is far behind the plain calls. NIXL's caller polls, and so saves a wakeup. The widest gap is that of large pulls, at 0.64 of `get_pages`, which was not traced.
