# An idle core for each thread of a train

**Problem.** On `free`, Stile should take 1.6 times the CPU time of one plain socket, and half its p99. The plan was to widen only when the host has idle cores, then to keep buffers, and to make fewer system calls and wakeups.

Figures are ratios from [the paired yardstick](a-paired-yardstick.md), on 32 Zen 3 cores, with 95% intervals. The switches and scripts are in 566d9134, 0c2eb1b5 and 52cabf5c.

## The plan gained next to nothing

| Each by itself, on `free` | CPU | Train time |
|---|---|---|
| Widen only on idle cores | 0.993 ±0.036 | 0.993 ±0.043 |
| ...with eight pairs at once | 1.002 ±0.018 | 1.002 ±0.040 |
| Never widen | 0.973 ±0.045; with the crew 0.944 ±0.042 | 0.988 ±0.018 |
| Threads keep their buffers for ever | 0.985 ±0.051 | 0.994 ±0.048 |
| ...on `short` | 0.950 ±0.021 | 0.968 ±0.025 |
| Never widen, keep buffers, and keep `schedstat` open | 0.967 ±0.030 | 0.970 ±0.032 |
| The target wakes for 768 KiB, and not 256 | 1.006 ±0.032 | 1.006 ±0.047 |
| Twice the window | 1.000 ±0.055 | 0.994 ±0.051 |
| Lent pages | 0.979 ±0.045 | 0.989 ±0.056 |
| Two I/O threads | 0.940 ±0.048 | 1.105 ±0.034 |
| A release for the fence | 0.931 ±0.026 | 0.830 ±0.030 |

**The wrong guess** was that nodes widen on a full host. Eight pairs cost the same with no extra streams at all, presumably because they count as starved. And under `free` the host does have idle cores.
Kept buffers were left out: about 1.5% of the main job, for up to 1.6 MiB on every thread of an idle node.
On four Zen 5 cores a block took 62 system calls and 6.4 wakeups. All the calls that move no bytes and wake nobody were about 1% of its CPU time, most of it the opening of `schedstat`.
Prefetching the source while signing it saved a tenth of that step at best in a sketch, or 1% of a block. The step waits for memory.

## What a trace showed

Trains took longer than over one socket, though three threads shared the work at each end. This is one pair, with no extra streams, in ms a block. Waits are summed over an end's threads.

| | Time | Origin runs | ...waits for a core | Target runs | ...waits |
|---|---|---|---|---|---|
| Trains of 20 blocks | 0.75 | 1.03 | 0.56 | 0.84 | 0.58 |
| Of 100 | 0.64 | 1.21 | 0.31 | 0.97 | 0.41 |
| Of 1,000 | 0.41 | 0.94 | 0.09 | 0.86 | 0.13 |
| Of 100, each thread fixed to a core | 0.50 | 0.97 | 0.20 | 0.86 | 0.26 |

**With 24 cores idle, the threads waited behind each other,** mostly behind the other process's. Linux spreads them only after a long time at work, so closed-loop benchmarks never showed it.
This kernel is booted with `sched_vcpu_pack=15`, which by its name packs threads on purpose. On another the gain may be smaller; that was not measured.

| One pair's trains, with no extra streams | CPU | Train time |
|---|---|---|
| Each thread claims the core that it is on | 1.010 ±0.024 | 0.970 ±0.046 |
| A node never counts as starved | 1.010 ±0.021 | 0.941 ±0.026 |
| Spinning for 200 µs | 1.033 ±0.047 | 0.992 ±0.046 |
| Fixed cores, as a ceiling | 1.017 ±0.043 | 0.724 ±0.038 |
| **An idle core that no other process has claimed** (over the earlier default) | 0.963 ±0.076 | 0.732 ±0.064 |
| ...odd cores too; never moving on; starting eight cores away | 0.93 to 0.97 | 0.72 to 0.75 |

Idle cores come from `/proc/stat`, every 20 ms of a train. Two ends that start together would pick the same ones, so a claim is a lock on the core's folder in `/sys`.
Only even cores are taken until extra streams open. With odd ones too, eight pairs at once took 1.037 ±0.019 of the CPU time, against 1.007.

## Then nodes did widen

Threads that no longer wait are busy enough to ask for more streams.

| `free` with the crew, over the earlier code | CPU | Train time | p99 |
|---|---|---|---|
| Idle cores, and never widen | 0.968 ±0.032 | 0.841 ±0.035 | 0.91 ±0.12 |
| Widen as before | 1.147 ±0.015 | 0.853 ±0.039 | 0.84 ±0.18 |
| ...only on idle cores, which takes 20 ms to know | 1.087 ±0.029 | 0.835 ±0.056 | 0.87 ±0.06 |
| ...and to six streams at most | 1.040 ±0.031 | 0.826 ±0.047 | 0.81 ±0.13 |
| ...after 40 ms of trains | 1.078 ±0.038 | 0.866 ±0.034 | 0.87 ±0.11 |
| **...after 100 ms** | 0.967 ±0.033 | 0.833 ±0.046 | 0.81 ±0.06 |

A lone pair needs the streams: in a closed loop it does 4,448 blocks a second with them, and 2,938 without. Six would do for a fenced one, at 0.84 of the CPU time, but a limit was not tried on a released one.

## The result

Commit 9dcd0218, over the code before it:

| | CPU | Time, or rate |
|---|---|---|
| `free`, with the crew | 0.967 ±0.033 | time 0.833 ±0.046; p99 0.81 ±0.06 |
| `free`, even harness | 1.036 ±0.036 | time 0.845 ±0.037; p99 0.87 ±0.11 |
| `pair --depth 8`, fenced | 1.003 ±0.047 | rate 1.209 ±0.019 |
| `pair --depth 32 --release` | 1.010 ±0.033 | rate 0.961 ±0.062 |
| Eight pairs at once | 1.014 ±0.008 | time 1.015 ±0.009 |
| Lone blocks, 4 ms apart | 1.021 ±0.046 | time 0.970 ±0.068 |
| `short` | 1.005 ±0.028 | time 1.001 ±0.032 |
| `pair --depth 1` | **1.106 ±0.076** | **rate 0.926 ±0.056** |

The last row is a loss: lone blocks that follow each other looked like a train, and [they do better on groups of cores](a-lone-block.md).
So a thread now takes an idle core only while its node has blocks queued. A trace of system calls shows no claim at depth 1, and claims at both ends of a train.
The wait of 100 ms was also narrowed, to targets whose puts wait at fences. A single call of many pages has no fences, and [gains a lot from streams](streams-by-load.md) within its 14 ms.
**These two changes have not been timed on 32 cores.**

## The targets are missed

| Over plain sockets | Before | Now | Target |
|---|---|---|---|
| `free`, one socket, old harness: CPU; p99 | 2.48; 0.98 | 2.40; 0.79 | 1.6; 0.5 |
| ...even harness | 1.94; 1.06 | 2.01; 0.92 | |
| ...three sockets | 1.46; 1.46 | 1.51; 1.26 | 1.2 |
| `short`: p99 | 2.4 | 2.2 | 1.8 |

Three sockets take 1.33 times the CPU time of one, and 0.73 of its p99. On this processor signing, checking and the last copy are a fifth of a profile, or 0.65 ms, which is 0.4 of one socket.
Part of that is the first read of the source, which sockets pay too. So three signed lanes cannot go below 1.6 to 1.7, and a p99 of 0.5 needs more streams than three, which cost more CPU time. The two targets exclude each other here.
The p99 of `short` is [a cold train's handshake](a-cold-train.md).

What waits now is mostly behind the application's threads, which Linux wakes on the core of the I/O thread that woke them: 0.23 ms a block, over both ends.
