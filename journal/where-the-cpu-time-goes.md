# Where the CPU time goes

**Problem.** The scoreboard's `free` should take 1.5 times the CPU time of plain sockets, and `full` twice. One node should take 10,000 blocks a second from eight senders. **All three are still missed** on the Zen 3 machine.
This is what profiles show, each of one run, with a key, from the first block to the last.

## `free`

| ms for a block of 2 MiB | Zen 3, 32 cores: Stile | sockets | Zen 5, 8 cores: Stile | sockets |
|---|---|---|---|---|
| The benchmark fills and checks | 0.69 | 0.47 | 0.46 | 0.56 |
| ...and wakes its own threads | 0.17 | 0.01 | 0.13 | 0.01 |
| The kernel's two copies | 0.64 | 0.54 | 0.32 | 0.60 |
| The rest of sending and receiving | 0.60 | 0.31 | 0.79 | 0.76 |
| Signing and checking, with the first read of the source | 0.54 | | 0.38 | |
| The last copy, the protocol and the threads' loops | 0.39 | | 0.34 | |
| Our wakeups | 0.15 | | 0.17 | |
| Page faults, and unmapping | 0.10 | | 0.07 | |
| All, with what is not listed | 3.5 | 1.4 | 2.8 | 2.0 |

So the ratio is 2.3 to 2.6 on the one, and 1.43 on the other. On Zen 3, plain sockets with signatures and a last copy of 0.07 ms would already be at 1.45.
The benchmark's own share is 0.38 ms larger with Stile, which is 0.27 of the ratio: it hands each block to other threads, where over sockets a thread checks what it has just read. That was left alone, since to change it would gain users nothing.

Nothing on the sending side stood out. A block takes twelve writes at both ends together. Lending pages would save a copy, but gives up part of promise 2.

## `full`

On eight cores of the Zen 5, a block took 13.1 ms against 4.3.

| ms for a block | Stile | Sockets |
|---|---|---|
| The shaped links' timers, charged to whichever thread they interrupt | 3.8 | 0.6 |
| Sending and receiving | 2.2 | 2.9 |
| The benchmark | 1.0 | 0.6 |
| Signing and checking | 0.6 | |
| Our own code, with no function above a twentieth of it | 2.7 | |
| Sleeping, waking and timers | 1.7 | |

The links' timers take two fifths on top of all the rest. The last two rows are 57 wakeups a block, each into cold caches: 15 read it, 6 write it, 14 are the endpoint's timer, and 22 are for probes, acknowledgements and the first packets of bundles.
The guess was that probing less would do. But `stile-bench-patient`, which waits 5 ms where the default waits 1, sent only a seventh fewer control frames, and took 14.2 and 16.3 s against 13.7 and 15.6.
To reach twice plain sockets, three quarters of those two rows would have to go. That needs larger bundles and rarer reports, and a failover waits for both, so it was not built.

## Eight senders

`replay --check stamps --via inbox`, with 2,000 blocks from each, took 9,427 to 9,966 blocks a second in five runs, and 8,930 to 9,755 in three of a later commit. That is 2.7 ms of CPU time a block, on 26 of the 32 cores, which the senders share.
The kernel's copies are 28% of it, and UMAC 26%. Writes of 128 or 340 KiB, in place of 256, and one stream a lane changed nothing.
