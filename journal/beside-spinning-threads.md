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
| **That bar, and a starved node's load divided by the share of time for which it has a core** | Below |

These are GB/s for ten objects of 10 MB, from LMCache's unedited benchmark with `--verify` and a cluster key. Both processes shared eight cores of a busy machine.
Each is the median and range of alternating runs: six that wrote, and three that read.

| | Writes, before | After | Reads, before | After |
|---|---|---|---|---|
| NIXL's API | 2.9 (1.9-3.4) | 5.3 (4.9-6.6) | 5.6 (5.5-5.7) | 5.9 (4.5-6.2) |
| Mooncake's | 1.9 (1.0-2.3) | 4.6 (4.2-5.3) | 5.7 (5.2-5.9) | 6.2 (3.7-6.4) |

Writes are still a tenth to a quarter slower than reads. The spinners do take their share of each core.

## What it costs

Nothing changes for a node whose threads wait for less than a quarter of their time, or for over 70%. Between those it takes a larger share of a busy machine, for a shorter time.
A wide train's round trips are capped on the assumption that its threads have cores, so spurious failovers were the worry. In 21 runs each way beside spinners, each way hedged in one and dialled the fallback in two.
