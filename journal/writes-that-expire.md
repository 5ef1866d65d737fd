# Writes that expire

## The problem

A reset promised that nothing from before it would land. When another process answered it, Stile guessed from cards, machine ids and refusals whether the old one was dead.
A wrong guess either let a write land after the reset or locked a real successor out, and each fix made a new case. Nor did a handle say whose it was, so whoever answered first got the work.

The scene came first: the simulator's `takeover` weather, in which the old process lives on, with checkers for what a reset must end. The unchanged protocol broke promise 9 in 2,314 of 20,000 seeds.

## The design

[protocol.md](../docs/internals/protocol.md#leases-and-debts) has it: a lease in the target's clock for writes that have not begun, and a debt for the copy that has. Each alone is a planted bug, and is caught:
without the wait at seed 35, and without the debt at seed 284.

### What the target does with an expired write

| Option | Outcome |
|---|---|
| Close the connection | Not built. A path on which one bundle takes longer than the lease would never deliver it |
| Leave it in the socket | Not built. The later deadline is usually behind it, and a connection that is not read sends no heartbeats, so the origin would fail a living peer |
| Stage it, as if it were early, and read on | Chosen. It reuses the budget and the way out that early writes have. A put that expires half way stages only its rest |

### How a later deadline gets past the payload

2 MiB and an add, over three lanes of 10 kB/s with no working fallback, in the protocol's test rig:

| | Result | Staged |
|---|---|---|
| No expiry | ok after 72.9 s | 0 |
| Deadlines only in the frames that are sent anyway | `peer_failed` after 30.1 s | 768 KiB |
| A renewal by a new connection when the lease runs low | ok after 72.9 s | 0 |

A deadline that allowed for the bundle's size needs a rate, and a cold endpoint has none. Adding measured queueing to every deadline would count each pause as queueing, and
a reset after a pause of 30 s would wait for 33. So queueing is added only once a renewal has been needed, and a reset usually waits 2.06 s. That allowance [was later removed](bugs/dead-senders-write-lands-many-seconds-late.md).

At milder rates renewals gain nothing. 30,000 seeds of `crawl` weather, at 3 to 6 Mbit/s for each origin:

| | Train p50, p99 (ms) | Seeds in which a write expired | Seeds that failed |
|---|---|---|---|
| No expiry | 5,483, 10,984 | 0 | 0 |
| No renewals | 5,484, 11,003 | 3,254 | 0 |
| Renewals | 5,486, 10,972 | 1,152 | 1 |

In that one seed (18069) the answers' own TCP stream stalled at 1.06 s, before any renewal, and what it then delivered was too old to count. The origin gave `peer_failed`. That looks like the weakness
which the unchanged protocol shows on slower links, though one seed cannot prove it. At 0.5, 1 and 2 Mbit/s it failed a living peer in 55 of 92, 25 of 284 and 0 of 318 seeds; with leases, in 63, 18 and 2.
Work stood still for 2 s in 38 of those 694 seeds before, and in 63 with leases. The simulator scales payloads down but not acks, so such links are far harder on it than real ones, and the weather was narrowed to rates that the unchanged protocol passes.

### Reports that nothing dated

Four of a million seeds (163072 is one) failed a living peer in the same way, and it was a regression after all. TCP stood still for 1.6 s, the lease ran out, and what then trickled in was held, so it made no
progress, which used to be the answer. The target did report every 50 ms. But reports were dated only once a probe had been answered, and every probe was still behind the payload.
A welcome now carries the target's boot clock, and was written after our hello left. That gives each report an earliest time, which is proof and needs no allowance.

### How often the clock is read

`CLOCK_BOOTTIME` costs 32 ns here. It is read before and after each read of a socket, and not for each operation. So the copy that a replaced process may finish is one turn's work, not one operation.
A reading for each operation would narrow that, and could not close it.

### A handle of another process

At first it failed at once with `bad_key`. But a caller who has fetched a restarted peer's new handle used to get `peer_restarted`, and resets on that. So an idle endpoint now asks its process first, at the cost of a round trip.

## What else turned up

- Eight more bytes in a bundle made `Streams.ALaneThatStallsWithThemFailsOverAsQuicklyAsOneWithout` fail: 4.2 ms against 2.2, at 8 of 40 moments tried. A stalled lane's extra stream was hedged one report
  before its own connection, and that hedge doubled the wait for the next. Now a lane's connections that have lagged as long are hedged together.
- The new frame sizes also moved seed 97701 onto an older fault. A connection that had carried nothing applied held operations as it was lost, and nobody sent their ack until the origin probed.
- The first version left `Arrival::landed_bytes` set when the decoder reused the entry. The simulator's heap broke within 3,000 seeds.
- Large requests that fail behind a held reset stay uncut until it completes, and later work waits behind them. That takes two failures within two seconds, and was left.
- Leaving out renewals was tried as a planted bug. The simulator does not catch it reliably, so a protocol test does.

## Checks that changed

| Old | New |
|---|---|
| `Squatter.KnownIssueAMemberThatAnswersFirstPassesForThePeer` | `Squatter.AMemberThatAnswersFirstGetsNoWorkThatIsAnothers`: the same scene, now expected to pass |
| The simulator's *doubt-ends* | The same at the process that answered. A replaced one may read, and may end a read that it had begun. The older weathers have no living replaced process |
| Its *liveness* | A held reset is no standstill. *deadline* bounds the hold, and *spurious* requires a second process for it |
| The history's `meeting_the_replacement_ends_the_wait`, `work_moves_to_the_fallback` and its two rules on the times of trains | A reset after work that failed at a process which died is excused until 2.07 s after that failure (`Timeline.expiring`). In one history that excused 47 steps, all resets, the longest of 2,056 ms |
| The Python history took any success after a restart as a meeting with the new process | Not a reset that was issued while its predecessor lived. One was answered by a process that died 1.4 s later, before the reset completed, and the `peer_restarted` that followed was right |
| The origin's fuzzer ended with `cancel()` | With `close()`, as the node does |
