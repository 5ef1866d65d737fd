# On a saturated node, work waited for dead fabric lanes while the fallback stood idle

**Status:** fixed.

**Found by** the gate. In [the saturated history](../a-saturated-node.md), one endpoint stood still for 1,277 ms of a silent fabric, where 1,000 are allowed. Other runs gave 731 and 1,460 ms.

**How we found the cause.** Every run of every task was recorded, with its line, its wait, and its endpoint's floor and flights. One history then gives 1,296 failovers, so the whole tail could be read.
A first guess, made without that, had blamed [leases](../a-hang-up-ends-the-lease.md). No trace showed a wait for a lease.

**The standstills of over a second** had one cause. While fabric lanes are connecting, work is kept off the fallback for twice as long as the fallback's own handshake took. If that had spanned an outage, the grace was seconds.
A replacement dial ends the grace, but a saturated node makes none. So the endpoint probed its idle fallback fifty times, with nothing in flight, until the silence ended. The handshake now counts for at most 50 ms, or four round trips.
We saw this in one traced run of five, in 14 endpoints. The gate's own run was not traced.

**The rest of the tail** had six, each worth 100 to 400 ms:

| What happened | Now |
|---|---|
| A dead lane's work went to the next dead lane. Each hedge doubled the wait, up to 300 ms | A fabric that stands still is judged as a whole, and a suspect takes no work |
| Round trips include waits for the thread, so the first wait was near 300 ms too | Beside an idle fallback, a lane that has brought nothing is given 100 ms |
| A full socket took 1,448 more bytes, which acquitted its lane and began the wait again | Not if its bytes have been overdue for 100 ms. What was due stays due |
| A connection that was queued before its endpoint became overdue waited out the small line | It moves at the next sifting |
| An endpoint went on hoping for its own lane, or dropped its dial of the fallback, for answers that were older than the silence | It follows its siblings to the fallback once it is overdue |
| The fallback was released in the very silence that needed it | Not while work is overdue |

**Measured** on eight cores of a busy machine: how long each of the crowd's endpoints stood still in each silence, in ms. With no fault the longest is 260 to 350.

| | Runs | Median | p99 | Longest |
|---|---|---|---|---|
| Before | 3 | 334 to 357 | 514 to 577 | 636 to 690 |
| The first row, and what was due stays due | 1 | 372 | 631 | 695 |
| All six rows | 1 | 258 | 1,201 | 1,448 |
| And the grace | 2 | 231 to 244 | 462 to 469 | 548 to 668 |

The first row gains nothing alone, since the others then take its place. The remaining five were not measured apart. The last of them keeps fallbacks open for longer, and so may have made the long grace likelier.

**What is left.** The longest waits are now blocks that other nodes send to the saturated one. They reach the fallback in 15 ms, and then get one connection's share of the bulk line, which has a fifth of the thread while the crowd is overdue.

**Tests.** `ASilentFabric.*` and two of `OnASaturatedThread.*`, in tests/protocol. Each fails without the fix. The history is unchanged.
