# The Mooncake engine in C++

**Problem.** The engine found peers, judged leases and clocks, deferred transfers and chose ports in Python. No sanitizer saw that logic, a Python thread had to run for a deferred transfer to begin, and one decision looked for English words in an error.
Of 2,170 lines of Python, 1,090 are left: Mooncake's 52 calls with their arguments and codes, the table of batch ids, and what the exit and interrupts need.

## Procedures that wait

A call learns its peer's keys in up to a dozen steps. A synchronous caller takes them itself. For a silent peer, thousands of submitted transfers must wait side by side.

| Option | |
|---|---|
| Blocking code, on a thread for each deferred transfer | The simplest, but thousands of threads in an outage |
| One thread for each name | Its transfers would queue behind each other's round trips, and a dead peer's verdicts would add up |
| A state machine | Four nested loops, each of whose branches is a past bug, turned inside out |
| **Coroutines** (`steps.hpp`, 130 lines) | Chosen. The generators were translated a branch at a time, and the tests that needed no timing passed at the first run |

clang-tidy 14 does not see a promise being constructed, which costs one `NOLINT`.

The GIL had been the engine's lock. Now the engine, each name, each process and each request has a short one. A synchronous call gives up the GIL once, where it did so at every step.

**Batch ids stay in Python.** A signal handler can raise as a call into C returns, before its result is stored. Only a Python frame around the call can undo that, so the table is where that frame can reach it.

**What is shared with NIXL** was already below both: `Transfers`, tickets and the ledger. Their maps of memory differ, since NIXL's peers are handed metadata and Mooncake's read a live table.

**Tests that patched Python's internals** now use three stand-ins in `Tuning`: the clock, the moment before a question, and the answer. A fake peer would have kept them out of the engine, but no fake can answer for a node's own clock.

## Short transfers

The move alone left a lone 4 KiB write at twice Mooncake's time, since a question comes before each transfer. A stale key is refused by the peer anyway, so a transfer within one buffer can go by the last key, and begin afresh on `bad_key`. A write then uses the standing ticket, as NIXL's do.

| When to guess | |
|---|---|
| Always | A write to a peer that has gone must outlast its lease before it gives -1, where a question need not. And a successor is looked for only later |
| **After 32 answers, each within 0.1 s of the last** | Chosen. A peer that dies then might as well have died between a question and its write |
| Also across buffers | No: if one has gone, nothing may be written to the others |
| Also with names in a server | No: the question carries the holder's standing |

At first only synchronous calls guessed. That left a submitted write at 190 µs against 91, so the thread for deferred transfers now sees to a submitted one's wrong guess.

## Figures

`bench/python_mooncake_calls.py`, half a second a case, in turn, three times. Both processes shared two cores of a machine whose load was about 80, so differences of under a third are noise. Stile has a key and default settings.
Mooncake is the classic engine of commit 4764cb8e over TCP, with default settings, and it neither signs nor checksums. Its TENT engine was not built. Every case's bytes were checked.

| Median µs of a call | Now | Moved, with no guess | 0.3 | Mooncake |
|---|---|---|---|---|
| Write 4 KiB | 120, 92, 104 | 152, 165, 161 | 185, 164, 223 | 64, 97, 80 |
| Read 4 KiB | 52, 91, 62 | 119, 106, 122 | 168, 94, 169 | 73, 98, 75 |
| Submit a write of 4 KiB, and wait | 102, 95, 87 | 173, 123, 183 | 187, 136, 205 | 73, 72, 75 |

| Median ms of a call | Now | Moved, with no guess | 0.3 | Mooncake |
|---|---|---|---|---|
| Write 1,024 pages of 4 KiB | 3.3, 2.9, 3.0 | 3.1, 4.0, 5.0 | 4.7, 4.8, 5.1 | 38, 50, 51 |
| Read them | 3.7, 3.9, 2.9 | 2.9, 3.4, 5.7 | 4.7, 4.9, 4.9 | 40, 52, 49 |
| Write 512 of 16 KiB | 11.2, 7.9, 6.1 | 5.2, 6.0, 9.2 | 8.1, 5.8, 6.7 | 25, 31, 29 |
| Write 256 of 64 KiB | 9.9, 13.4, 9.4 | 13.4, 11.2, 15.0 | 14.6, 10.6, 10.1 | 17, 16, 21 |
| Read them | 11.5, 15.1, 11.6 | 14.0, 11.8, 16.3 | 16.5, 11.9, 16.8 | 18, 17, 21 |
| Write 2 MiB | 0.91, 1.18, 1.54 | 1.49, 0.98, 2.24 | 1.67, 1.01, 1.59 | 2.2, 1.7, 2.1 |
| Write 64 MiB | 32, 47, 35 | 33, 61, 56 | 55, 36, 38 | 68, 56, 66 |
| Read 64 MiB | 49, 42, 42 | 34, 51, 41 | 58, 45, 37 | 65, 88, 80 |

| Calls a second, by 16 threads | Now | Moved, with no guess | 0.3 | Mooncake |
|---|---|---|---|---|
| Write 4 KiB | 20,800, 23,800, 14,100 | 12,600, 9,500, 10,500 | 9,200, 7,000, 5,100 | 23,300, 16,400, 16,900 |
| Write 32 pages of 64 KiB | 760, 1,110, 780 | 700, 850, 690 | 940, 530, 510 | 570, 430, 530 |

The goal was twice Mooncake's speed. Pages of up to 16 KiB meet it. Larger transfers reach 1.5 to 1.9 times, on the same path as before. Short ones are about level, and a lone write takes 1.3 times as long. Outside a streak they still take two round trips.
A profile of the lone write, before the guess, had 52% in the kernel, 15% in an I/O thread's wait for work, and 12% in Python. So what is left is mostly the hand-over between caller and I/O thread at each end of a round trip.

## Names in an HTTP server

Mooncake's server stores keys in memory, with no leases and no compare-and-swap, but it refuses to change a key with `rpc_meta` in it.

| Option | |
|---|---|
| Leases, as in etcd, out of timestamps | With no atomic takeover they would promise nothing, and cost 12 s at each start |
| The last writer wins | A paused holder would get what is meant for its successor |
| Never take a name over, as Mooncake does not | Every crash would need an operator |
| **Take it only from a holder that is seen to have ended** | Chosen. A holder also looks at its entry each second, to restore it or to learn that it has lost it |

Two living engines can still both have a name, after an operator's delete, a restart of the server or two successions at once, until the loser next reaches the server.

## Behind a proxy

A dead peer [still takes the whole timeout](bugs/mooncake-dead-peer-behind-sidecar-takes-30s.md). The move does not change what a sender can see.

## What has run

- Against 0.3 in both directions, by `P2PHANDSHAKE` and by etcd: writes, submitted writes, reads, notifications and a buffer that is registered again.
- Against Mooncake's own Python metadata server, with a token: transfers, a refused duplicate, and a succession.
- Four engines under random kills, pauses, cuts, resets, held packets and interrupts: 17,360 transfers and 182 faults in four runs, with no broken rule. Two of the runs guessed after every answer.
- Unedited clients in two namespaces, while one, two or all three fabric links went down or silently dropped, for 0.2 to 0.7 s at a time:

| Client | Result |
|---|---|
| checkpoint-engine 0ac6072's `P2PStore`, with stand-ins for its device manager and its `get_ip` | 16 reads of 1 GiB, all right, through 66 faults |
| LMCache 70319cd's transfer benchmark on its Mooncake channel, with `--verify` | 150 reads and 150 writes of 100 MiB, none failed, through 41 and 37 faults. Its own check passed |
