# One recovery for transfers and outboxes

**The problem.** `Feeder`, `BlockSender` and NIXL's `Sequencer` each counted a peer's silence, and seven bugs came from how they did it. Two added up outages that progress had separated. One counted a stall of 30 s as 2 s. Two gave waiters a wrong deadline. One visited every job in each tick, and one lost the silence before a reset.

**The choice.** `Recovery` reads a failure's `Aftermath` and says what it means: whether work goes on, how much silence it stands for, and whether payload has landed since the last. It also owns the outage's clock. The two senders keep only their queues. NIXL's waiters are ordinary transfers behind a gate.

**What counts as progress.** These were weighed by reading the code, and only the last was built.

| Rule | Why not |
|---|---|
| A whole batch or block | The old rule. A slow link lands none between two pauses |
| Any answer, or a reset that succeeds | A path that passes only small packets would be tried for ever |
| Getting further than the attempt before | A batch starts again from its first byte, so a shorter second spell would not count |
| Any acknowledged payload | A path that always breaks after 100 KB would be tried for ever |
| The same, for 16 attempts that complete nothing | Chosen |

After a stall, small transfers may pass while large ones cannot. So only a batch as large as the one that stood still clears the count.

**What it costs.** A transfer whose endpoint stalls for 30 s now fails then, unless its deadline is longer. It used to get fifteen tries. A peer that has only gated transfers is pinged ten times a second. The endpoint looks at one operation more each time that its floor rises.
