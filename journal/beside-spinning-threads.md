# Beside spinning threads

**Problem.** LMCache's transfer benchmark wrote at 2 to 3 GB/s where it read at 6, by both the NIXL and the Mooncake API. Our own benchmarks showed no such gap.

**Cause.** Writing was not slower. Before each write, and before no read, the benchmark fills its tensors with torch. OpenMP's threads then spin on every core, for longer than the write takes.
With `OMP_NUM_THREADS=1` the gap was gone. And the rate followed the number of streams: about 3 GB/s on the three lanes alone, and 6 with three more. Two rules kept those shut:

- A node whose threads waited for cores a quarter of the time was *starved*, and [gave up extra streams](streams-by-load.md). But beside one spinner a core, another thread still gets half a core.
- Streams open when a thread is three quarters full, and a trace showed 30 to 50%. A thread's load leaves out the time from being woken to getting a core.

| Tried | Result |
|---|---|
| Other time slices for the I/O threads, from 0.1 to 20 ms, so that they would preempt the spinners | No change |
| Only a higher bar for giving up streams, 70% | No clear gain. On 32 cores writes made 2.7 to 7.4 GB/s, against 1.3 to 8.9 |
| That, with threads keeping their pinned cores however long they wait | The same: 2.6 to 9.4 |
| That bar, and a starved node's load divided by the share of time for which it has a core (commit 5d73e78a) | Twice the rate, but [too dear](#what-it-costs) |

These are GB/s for ten objects of 10 MB, from LMCache's unedited benchmark with `--verify` and a cluster key. Both processes shared eight cores of a busy machine.
Each is the median and range of alternating runs: six that wrote, and three that read.

| | Writes | With that commit | Reads | With that commit |
|---|---|---|---|---|
| NIXL's API | 2.9 (1.9-3.4) | 5.3 (4.9-6.6) | 5.6 (5.5-5.7) | 5.9 (4.5-6.2) |
| Mooncake's | 1.9 (1.0-2.3) | 4.6 (4.2-5.3) | 5.7 (5.2-5.9) | 6.2 (3.7-6.4) |

Writes were still a tenth to a quarter slower than reads. The spinners do take their share of each core.

## What it costs

Nothing changes for a node whose threads wait for less than a quarter of their time, or for over 70%. Between those it takes a larger share of a busy machine, for a shorter time.
A wide train's round trips are capped on the assumption that its threads have cores, so spurious failovers were the worry. In 21 runs each way beside spinners, each way hedged in one and dialled the fallback in two.

The cost was elsewhere. These are three alternating runs each, on 32 quiet cores.

| | Without | With that commit |
|---|---|---|
| 100 MB writes through NIXL's API beside spinners, GB/s (six runs) | 2.9 to 6.3 | 4.5 to 11.0 |
| 32 nodes replay long trains with port faults: CPU time, s | 88, 90, 87 | **105, 108, 108** |
| Its p99, ms | 315, 359, 321 | 352, 341, 352 |
| Eight busy nodes on eight cores: CPU time, s | 33, 35, 33 | 31, 32, 37 |
| Their p99, ms | 67, 94, 113 | 38, 62, 411 |

The replay is the job that Stile is for, and it took a fifth more CPU time for nothing. Presumably its bursts make threads wait for one another, and the streams that then open do not help.
The wait for a core does not tell a spinner, whose time is worth nothing, from a thread that is doing work.

**So the commit was reverted.** The manual tells those who run LMCache's benchmark to let OpenMP's threads sleep.
With `OMP_WAIT_POLICY=passive`, measured as above, it writes 5.6 GB/s (5.0-6.0) and reads 5.4 (4.1-6.0) by NIXL's API. By Mooncake's it writes 6.1 (3.9-6.9) and reads 6.0 (5.9-6.3).
A cure would keep streams on a starved node only if its rate rose with them. That is [the search](extra-streams.md) that load replaced, and it was not built again.
