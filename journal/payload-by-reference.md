# Payload by reference

**The problem.** Over TCP a 2 MiB handoff costs 0.75 to 1.27 ms of CPU, nearly all of it in copies. With 64-byte puts the same
handoff costs 0.03 to 0.08 ms. The aim is under 0.09 ms at each end, also in 32 KiB pages.

**Options.**

- The origin writes into the target's memory, as with RDMA WRITE. Then the card judges order and duplicates, and a stalled write
  can land in a slot that has been reused. Not built.
- Treat a read as a [landing](landings.md). A landing makes duplicates unwanted and excuses its lane, so a stalled read would
  never fail over. Not built.
- The owner of the destination pulls, and any trouble closes the connection. Chosen. [The manual](../docs/internals/movers.md) has the rules.

**Cost.** The pure protocol's time for one handoff by reference, on one lane, with no payload moved and no system call. It is the
mean of 20,000, and three runs were within 2%. No two pages were neighbours. Each handoff was one pull.

| Pages | Origin | Target |
|---|---|---|
| 32 of 64 KiB | 5.9 µs | 3.3 µs |
| 64 of 32 KiB | 7.6 µs | 5.3 µs |
| 512 of 4 KiB | 31 µs | 31 µs |

So 32 KiB pages need not become one operation to meet the aim. A node's threads, system calls and mover come on top, and are
measured [elsewhere](same-host-mover.md). The same-host mover copies twice on the CPU, and its prototype took 0.23 to 0.32 ms a block, so it will not meet it.

Without a mover the main job is no slower. These are handoffs a second from `stile-bench pair --depth 4`, with a key, for 2 s each in
turn, on four cores of a busy machine. The newer build has other changes too.

| Before | 1,896 | 1,712 | 1,437 | 1,436 | 1,379 |
|---|---|---|---|---|---|
| After | 2,027 | 2,062 | 1,441 | 1,447 | 1,411 |

## Rules that were wrong

The design was written before it was simulated. The simulator refuted three parts of it:

| The rule | What happened | Now |
|---|---|---|
| References that wait for their barrier have not arrived, and are excused | Their lane counted as full. It was the best lane, so the retransmission that they waited for was never sent | They have arrived, as staged puts have, while nothing is being pulled. An overdue pull has a flag of its own in the report |
| A failed pull requeues its gets | The lane whose duplicate reply had been dropped still owed it, and was too full to ask again | Lanes that have such a get lose their flights |
| A pull's time counts from when the protocol lists it | Slow threads alone caused a retransmission in 1.6% of runs. The gate allows 1% | It counts from when the driver comes back for more: 70 of 7,003, which is at that limit. The rest is unexplained |

Writing it showed five more:

- **Waiting for a barrier is not `busy`.** That would hide a stream that had stalled with the awaited retransmission in it.
- **References cannot always be charged to the budget.** The flush is the way out when there is no memory, so one run whose turn has come is free.
- **Doubt counts from a mover's close even if that came before the failure.** The last lease may have been granted long before either.
- **A get whose pull failed has begun.** If its retransmission is rejected, it completes with `cancelled`.
- **`BufferUse` is not extended.** Time in a buffer is excused from the two seconds, and a mover's must not be.

One rule was dropped: closing a connection whose lease expires under a pull. No new pull begins then, one that stalls is closed
in 100 ms, and a paused process can close nothing. Doubt covers that case.

## What the simulator shows

No promise fails in 150,000 seeds of *movers* weather. When it was added, 9,000 seeds of other weathers gave the same totals as before.

Ten planted bugs are caught, nine of them within a few hundred seeds. The tenth ignores movers in doubt. It was missed in 40,000 seeds
until the model held reads back for a paused target, and then took 48,623. An eleventh, an idle origin that never confirms its loans,
is hidden by each run's last handoff. A unit test has that.

It has no links, so nothing is known of rates, of slow movers, or of striping between a mover and a stream.
