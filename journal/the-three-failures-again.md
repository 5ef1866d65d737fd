# The three failures, again

**Problem.** `stall`, `kill` and `storm` missed four targets. Figures are from 32-core AMD EPYC virtual machines that ran nothing else. Rows of one table ran in turn on one machine; tables cannot be compared.

**Release 0.2.2 (87889c4) met only the first.** So the guess that this release had caused them was mostly wrong.

| | 87889c4 | 9b161a36 |
|---|---|---|
| Other peers' p99 in a stall, and its target, ms | 4.3 (5.5), 5.4 (5.8), 4.9 (5.2) | 5.7 (4.6), 4.2 (4.3), 5.5 (4.8) |
| The backlog ends later by, ms (target 10) | 21, 18, 26 | 19, 19, 24 |
| Extra resends when a port dies, one run (none) | 13% | 9% |
| Bulk p99 in an inward storm, ms (about 17) | 29, 47, 20 | 42, 54, 82 |
| Million fences a second, inward; outward (2) | 3.4, 3.2, 3.2; 3.4, 3.5, 3.6 | 2.7, 3.0, 2.8; 2.4, 2.6, 2.7 |

The last row meets its target, but is a loss of an eighth and a quarter, which was not traced.

## The storm

The p99 was as bad in the storm's second half, and a log of long waits for a thread showed no bulk connection in the line of small work. The cause was the window.
A receiver divides a budget among the senders that wait. [At first](receiver-credit.md) that meant the bulk line; it had come to mean every task. With 1,500 connections waiting, a sender of 2 MiB blocks may have 512 KiB in flight.

| Bulk p99, ms. The control's was 5 to 8. The host took cores away in the first two runs | |
|---|---|
| Before | 82, 16, 26, 35, 48, 24 |
| **A bulk connection's share is among the bulk line** | 15, 12, 5.8, 6.3, 5.7, 5.9 |
| An extra stream joins the bulk line before its first block | 70, 17, 26, 19, 29, 16 |
| Both | 6.4, 23, 5.3, 6.3, 5.1, 20 |
| Both, and every connection's share is among the bulk line | 6.9, 7.0, 5.3, 6.1, 6.4, 6.7 |

The last would leave floods of small puts with no bound. The price of the second is that both kinds together can have two budgets in the kernel.

## The port

A log of hedges showed sound lanes losing their work in a run that had waited up to 250 ms for its thread (on two cores). The scenario first stalls every lane, and an injected stall lets its bytes go only when their connection next runs.
A sibling that ran earlier brought a true report that they had not arrived. A network would have released both at once.

So **this miss was the fault injector's, and mending it gains nothing on a real network.** A connection whose stall has just let go is now excused its lag, as one is whose full socket has drained.
Extra resends went from 25% to none on two cores, and were none in three runs on 32. It flatters only a stall that ends within a round trip of its hedge. A thread of the injector's own would avoid even that, but would need a lock in every socket.

## The stall

A trace of the backlog in steps of 10 ms put most of the loss in the first 20. The median hedge came after 14 ms.
A lane is waited for as long as its copy would take, at the best *proven* rate. With the cores full, that is a stream's share of them, and its round trips are waits for threads. But by then the endpoint stands idle.

| Seven rounds a run, without the blocking variants between | The backlog ends later by, ms | Other peers' p99 within its target |
|---|---|---|
| 42ce57ad | 6.5, 4.5, 2.6, 3.4, 2.8 | 5 of 5 |
| Beside an idle sibling that is fast and has met no queue, a copy is reckoned at a core's rate | -0.6, 3.5, 0.5, -1.5, -3.0 | 5 of 5 |
| And such lanes are probed after 1 ms, whatever their jitter | -2.2, 7.1, -4.5, -1.3, 3.8 | 5 of 5 |

That gains about 4 ms, and the median hedge came after 9. Earlier probes gain nothing more.
The first row already meets both targets. But the same code, as a new machine's first run and with the default rounds, was 19 ms late, with the p99 met. Which of those two makes the difference was not found,
nor whether other work since 9b161a36 has helped (42ce57ad had [small staging pages](staging-on-a-virtual-machine.md), which have gone again). So the backlog's target has not been shown to hold in the default scenario.

What the quicker hedge costs: nothing that showed in `cores` (7.74, 7.31, 7.33 s of CPU, then 7.73, 7.33, 7.22). Behind links of 3 Gbit/s with port faults, on eight cores, p99 was 277, 191, 161 ms and then 271, 157, 179, with 0.9% resent in both.
In 30,000 simulated seeds, congested links resent 0.23% and not 0.20%, and slow threads alone caused a resend in 14 of 1,317 and not 10 of 1,312.

**It was taken out again.** In a million seeds that became 455 of 43,307, from 415, and the simulator allows 1%. Commit 86a88a1d has the code.
