# Staging on a virtual machine

**Problem.** A cut rail paused a fenced train for 5 ms in some runs, and for 20 to 74 ms in others. A released train never paused so long.

**How we knew.** A trace of five cuts showed the hedge at 3, 6, 21, 21 and 22 ms. Each time the target had staged 6 MB, and in one of them two short reads into the staging area took 10 ms each.
The probes that lead to a hedge are behind those bytes.

The area has [huge pages](11-what-a-stall-costs.md), since small ones are slow to fault in. But this guest reports its free huge pages to its host, which takes them away. To touch a fresh one is presumably 512 faults in the host.
Whether a cut was quick depended on whether some other process had just freed memory. Small pages come from broken-up blocks, which are never reported.

| The pause, ms: 20 cuts each, in turn, on eight cores of a Zen 5 guest | Best | Median | Worst |
|---|---|---|---|
| Huge pages | 4.2 | 22 | 43 |
| Small pages | 5.8 | 7.8 | 14 |
| ...each slot's faulted in by one call (ten cuts) | 6.5 | 8.1 | 21 |

So for a while a node asked the kernel whether it reports free pages, and used small ones if so (42ce57ad). **That was a wrong guess:** a second guest, freshly started, gave the opposite.

| The pause, ms: 12 cuts each, in turn, on 32 cores of a Zen 3 guest | Best | Median | Worst |
|---|---|---|---|
| **Huge pages** | 4.2 | 7.3 | 31 |
| Small pages | 10.5 | 15.7 | 37 |

Its faults may be dearer, or it may have had few broken-up blocks. We did not look whether it reports free pages, though it has the same image. No failover may get slower, so the change was taken out.
**On such a guest the first failover after a quiet second can still take tens of milliseconds.**

**Not built.** To keep 6 MB warm would cost every node that much for ever, and a wide train stages four times as much. A probe that passes parked puts needs another connection.
