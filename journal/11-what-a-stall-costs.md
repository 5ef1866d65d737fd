# What a stall costs

**Problem.** A quiet pair's train of 8 blocks took 4.5 ms with a lane killed, 6.9 ms with it silently dropped, and 12 ms with it
stalled. [Eager timers](04-sending-ahead.md#how-eagerly-to-reissue) changed nothing.

**How we knew.** A stall and a drop look the same to the transport, so the difference had to be in what else they do. Telling the
allocator never to give memory back (`MALLOC_TRIM_THRESHOLD_` and its kin) brought the stall from 11.7 ms to 6.7, and at a round
trip of 2 ms brought a drop from 24 ms to 16. One run each, on a busy machine. It was page faults: a fresh 4 KiB page costs a few
microseconds on a virtual machine, and a fault is the one time that megabytes of them are wanted at once.

There were two such places.

- **The target stages a window** of early puts, to get at the probes and reissues behind them: 5 MiB on loopback, four times that at 2 ms.
- **The injected stall** held its 2 MiB in a growing vector, on the sender's own I/O thread. That one is not the transport's, and a real
  stall costs no CPU. *On loopback it was most of the difference*, so most of that gain is a better measurement and not a faster system.

| Options for staging | |
|---|---|
| Drop early puts and have them sent again | Twice the copies of staging into warm memory. Not built. |
| Send probes and reissues by the fallback, past the parked lanes | No staging at all, but data on a lane that is meant to have none. Not built. |
| A pool that keeps its high-water mark | Up to 256 MiB for ever, after one bad moment. Not built. |
| **Huge pages, given back after a second unused** (2d11129) | One fault for 32 pieces, and nothing kept. |

**Result.** On a quiet machine, five rounds: stalled 7.1 ms, dropped 6.3, killed 4.6. What is left is a millisecond parked, a probe, and
sending a third of a window again.

It also took large staged pieces off the heap, where we suspect them of the soak's slow growth. That is not proved: the next soak grew by 3.4%,
where earlier ones had grown by 5 to 8%.
