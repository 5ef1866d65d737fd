# Staging on a virtual machine

**Problem.** A cut rail paused a fenced train for 5 ms in some runs, and for 20 to 74 ms in others. A released train never paused so long.

**How we knew.** A trace of five cuts showed the hedge at 3, 6, 21, 21 and 22 ms. Each time the target had staged 6 MB, and in one of them two short reads into the staging area took 10 ms each.
The probes that lead to a hedge are behind those bytes.

The area has [huge pages](11-what-a-stall-costs.md), since small ones are slow to fault in. But this guest reports its free huge pages to its host, which takes them away. To touch a fresh one is presumably 512 faults in the host.
Whether a cut was quick depended on whether some other process had just freed memory. Small pages come from broken-up blocks, which are never reported.

| The pause, ms: 20 cuts each, in turn, on eight cores of a Zen 5 guest | Best | Median | Worst |
|---|---|---|---|
| Huge pages | 4.2 | 22 | 43 |
| **Small pages** | 5.8 | 7.8 | 14 |
| ...each slot's faulted in by one call (ten cuts) | 6.5 | 8.1 | 21 |

So huge pages are still a millisecond or two better where they are at hand. A node now asks the kernel whether it reports free pages, and uses small ones only if so. Nothing changes on other machines.

**Not built.** To keep 6 MB warm would cost every node that much for ever, and a wide train stages four times as much. A probe that passes parked puts needs another connection.
