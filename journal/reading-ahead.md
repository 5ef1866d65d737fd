# Reading a same-host peer's puts ahead of their fence

**The problem.** On one host the mover is the default, yet a fenced stream got 0.64 of the lanes' rate, and 0.40 in small pages.

There were two causes. References are written so soon that the first lane to wake took all of a block, and so one thread copied it. And both copies began only once the block before had landed, while bytes in a lane are read ahead.

Figures are handoffs a second from `stile-bench pair --depth 8`, on a 32-core virtual machine with a key: medians of three runs in turn. Small pages are by `PR_SET_THP_DISABLE`.

| | Huge pages | CPU, ms | Small pages | CPU, ms |
|---|---|---|---|---|
| By the lanes | 4,323 | 2.61 | 4,032 | 2.71 |
| Movers, before | 2,763 | 0.87 | 1,594 | 1.41 |
| Each lane takes one share | 3,404 | 0.96 | 1,927 | 1.56 |
| Reading ahead, by itself | 4,439 | 0.80 | | |
| **Both** | 5,392 | 0.90 | 4,354 | 1.46 |
| Both, with shares of 512 KiB and not 1 MiB | 5,276 | 1.16 | 3,886 | 1.58 |
| ...of 256 KiB | 3,956 | 1.68 | 3,076 | 1.86 |
| ...of 2 MiB | 3,481 | 0.67 | | |

With both, the median latency of the three runs ranged from 1.34 to 1.39 ms, and in small pages from 1.68 to 1.72. The lanes' ranged from 1.75 to 1.88, and from 1.86 to 1.96.
A lone block in small pages went from 0.78 ms to 0.61, against 0.68 by the lanes.

## Why it is safe

An early read is what a lane does with any put: it takes the source before the fence is passed, and lands it only when the put is wanted, due and within its lease. The guard is checked as it is read.

It may read a source that has gone back to its caller, if a duplicate was applied first. That put is then never pulled. But a later one may have the same address, so the bytes are known by their operations' numbers.

They wait on the thread's shelf, which one connection has at a time. So memory grows with threads and not with peers, and a connection that finds the shelf taken simply reads in its turn.
A thread can be left behind in the read, so meanwhile its stack owns the shelf.

The protocol knows nothing of this, and so nor does the simulator. A mover that reads straight into place, as a card does, cannot read ahead.
