# A quiet rank

**Problem.** In a large fleet a rank sends and receives about twenty trains a second, nearly all first contacts. A train took several times bare TCP's CPU time, and one profile gave the watchdog's thread 11%.
This entry is about what happens inside the process. The aim was twice TCP's time. **It is missed:** these changes gain about a tenth, and leave five times.

## Counting

`perf` traced the system calls and switches of 128 ranks in `stile-bench scenario fleet --ranks 128 --scale 0.5 --block-bytes 4096 --only control`, with the handshake of seven crossings. For each dial, both ends together:

| | Before | After |
|---|---|---|
| The I/O threads sleep | 10.2 | 7.4 |
| The watchdog sleeps | 1.6 | 0 |
| One I/O thread signals another | 0.9 | 0.01 |
| `timerfd_settime` | 5.2 | 13.1 |
| Readings of the CPU clock; of `schedstat` | 4.2; 0.38 | 2.4; 0.13 |
| The I/O threads' page faults; `mprotect` | 3.1; 0.55 | 2.1; 0.27 |

Seven sleeps are the call's and the crossings'. The others were the hand-off from an endpoint to its lane's thread, the endpoint's timer that this left behind on the first thread, and trimming.

A connection's later life, for two nodes in one process with 200 endpoints. Each figure is the sleeps of the I/O threads, then the watchdogs', and their CPU time. The second column has the shorter handshake too.

| | Before | After |
|---|---|---|
| The second and a half after the last contact | 26; 32; 3.6 ms | 10; 2; 2.7 ms |
| Five idle seconds | 0; 0 | 1; 0; 0.08 ms |
| Ten more, with one sweep in each node | 2; 10; 0.5 ms | 2; 0; 0.3 ms |
| Closing them, 5 ms apart | 477; 42; 23 ms | 402; 0; 22 ms |

So an idle peer was nearly free already. The sweep is the only periodic pass over peers, at under 2 µs for each in ten seconds. Leases have no timer, and `stile-watch` sleeps unless work is late.

## Each change

Runs in turn differed by 6% on the shared machine, which hid everything. So the variants ran **at the same time on the same four cores**, three times, and then agreed within 1%. Each is against the row above.

| Change | CPU time for a train | Switches |
|---|---|---|
| A thread sets its clock only as it goes to sleep | Not told apart from the next | The same |
| The watchdog sleeps on an alarm that the I/O threads set and stop | −1.7, −2.0, −2.5% | −1.4 |
| Buffers are trimmed by a thread that is awake anyway | −0.6, −0.2, −0.5% | −0.5 |
| A quiet node keeps to one thread | −8.2, −6.8, −6.5% | −2.0 |
| Opening an endpoint wakes nobody | −0.6, +0.2, +0.2% | The same; this caller issues at once |
| A timer is tried at both ends of the tree first | +0.5, −0.6, −0.9% | The same |

The watchdog's alarm trades a wakeup for about six system calls of 1.4 µs. That should gain more where wakeups are dearer, but it has not run on separate machines.

Trim times had been rounded on the machine's clock, so all of a host's ranks woke in the same millisecond. They no longer are. By itself that took p99 from 3.3 to 3.7 ms to 1.1 to 4.6, which is within the noise.

All together, in turn on 32 quiet cores, with 256 ranks at the fleet's rate. The rule for spreading was not yet the last one below; this load seldom meets it.

| | CPU time, ms | Switches | Page faults | p50, µs | p99, µs |
|---|---|---|---|---|---|
| Bare TCP | 0.17 to 0.18 | 3.5 | 0.6 | 184 to 200 | 368 to 408 |
| Before | 0.93, 0.91, 0.91, 0.90 | 15.5 | 5.0 | 993 to 1,027 | 1,923 to 2,119 |
| After | 0.83, 0.84, 0.85, 0.91 | 13.0 | 4.0 | 961 to 1,091 | 1,859 to 2,119 |

`pair` has not paid, as far as four runs each can tell. Operations a second:

| | Before | After |
|---|---|---|
| `handoff`, depth 1 | 1,250 to 1,539 | 1,378 to 1,765 |
| ...8 | 4,142 to 4,445 | 4,183 to 4,481 |
| `small`, depth 1 | 33,000 to 45,200 | 33,300 to 46,000 |
| ...8 | 163,000 to 213,000 | 183,000 to 233,000 |
| ...1, sleeping | 8,600 to 14,900 | 8,800 to 16,700 |
| A node's first block ever, µs | 2,320 to 3,111 | 2,370 to 4,064 |
| The first after idling, µs | 1,346 to 1,864 | 1,582 to 1,914 |

A node takes one more descriptor, for the alarm.

## When to leave the one thread

A large copy, a blocked run or a thread that is half occupied always ends it. (The figures here are from when only CPU time counted for that, which [overlooked slow pages](bugs/quiet-node-serves-slow-pages-on-one-thread.md).) The hard case is a full machine. **The first rule made that worse:** with eight connections waiting, 1.52 dials a train against 1.31, and three runs of four missed the benchmark's limit where none had.
The second, never to spread for a crowd, cured that and cost 45% under uneven traffic. The kernel shares a full machine by threads, so a rank that many want got a third of what it had.

Six runs of each with the shorter handshake, 256 ranks on four cores, at `--scale 2.5`, and at 1.3 with `--hot-receivers`. Medians; a run fails if any train does ([patch](variants/rules-for-spreading.patch)).

| It spreads | Even: CPU, ms | Dials | Runs failed | Uneven: CPU, ms | Dials | Runs failed |
|---|---|---|---|---|---|---|
| Always, as before | 1.26 | 1.55 | 1 | 1.25 | 1.21 | 6 |
| Never for a crowd | 1.07 | 1.24 | 0 | 1.69 | 1.72 | 0 |
| At 8 waiting | 1.23 | 1.56 | 2 | 1.09 | 1.13 | 5 |
| **At 32 waiting** | 1.15 | 1.46 | 1 | 1.10 | 1.15 | 0 |
| At 200 runs in 250 ms | 1.08 | 1.23 | 0 | 1.66 | 1.68 | 0 |
| At 120 | 1.24 | 1.27 | 1 | 1.78 | 1.74 | 0 |

Thirty-two is the only rule that is cheaper than before under both loads and fails no more. This sitting did not repeat the first rule's loss, so those margins are about as large as the noise.

## Not kept

| Variant | Result |
|---|---|
| Trim as soon as a first train is over, so that no timer is needed ([patch](variants/trim-at-once.patch)) | 0.6 fewer page faults, and 1.2 to 1.7% *more* CPU time. The patch is crude, and may trim between a train's parts |
| Ring the doorbell once for a train, and not before each next page ([patch](variants/one-ring-for-a-train.patch)) | 0.7 fewer switches, and 0.3% of CPU time. A slow page would hide an add that has landed |
| Watches that need no `epoll_ctl` after each event | Not built. All such calls are 1.6%, and a missed edge would hang a connection |
| The caller dials | Not built. It would save a wakeup, but callers' threads may be in another network namespace |

## What stands in the way

**The wrong guess, [again](a-cold-train.md),** was that needless wakeups were most of the cost. They are gone, and all this gained a tenth. What is left is flat. Of a train's CPU time, with the long handshake:

| The I/O thread in the kernel | In our code | In libsodium and the other ciphers | In the C and C++ libraries, half of it allocation | The caller's thread, with the harness |
|---|---|---|---|---|
| 35% | 21% | 13% | 15% | 15% |

The first alone is more than bare TCP's whole train. No function of ours has 1%: a rank runs once in 25 ms, presumably from cold caches. State for lanes that are not used was not seen in the profile.

**A full machine still gets dearer for each train.** Its threads do batch: switches fall from 13 to 7. But late work asks five or six datagrams and makes up to half a dial more, and the segments double. `stile-watch` then has 15% of the CPU time, and the watchdog 3%, mostly to learn that a long run is only waiting for a core.
Among 32 ranks that know each other, a train does get cheaper as they fall behind: 0.17 ms, and 0.14 at twice the rate. That was so before.

This machine has no `netem`, so the timers that a long round trip sets off were not counted.
