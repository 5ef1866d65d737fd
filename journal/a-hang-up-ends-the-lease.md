# A hang-up ends the lease

**The problem.** A sender dies while the network holds its write. The receiver fills those bytes itself, and [the write lands](bugs/dead-senders-write-lands-on-receivers-own-bytes.md), up to two seconds later.
Yet the dead process's other connections have usually been reset by then, so the target could have known.

A living origin resets connections too: in a failover, and whenever it drops a replacement, an extra stream or an idle fallback. The target cannot tell the two apart until the origin speaks again.

| Option | Outcome |
|---|---|
| End the lease at once, until the origin echoes a later reading | Not built. Every failover would wait a round trip more, and stage whatever was in the other sockets, with the renewal queued behind it |
| The origin says which connections it knows to be closed | Not built. It saves the round trip, but the notice is still behind the payload, and it changes the wire |
| End it after a grace, unless a deadline comes that must have been granted since | Chosen. Only the target changes, and a failover's work goes on as before |

The grace is 200 ms, plus twice the age of the last frame, which covers a long path and a queue. An idle origin hangs up its spare connections after a second, and the deadlines that it can grant without a new reading show it alive 0.19 s later. So less would hold up a cold write.

**What is left.** A write that arrives within the grace lands. So does one, for its whole lease, if the target sees no connection close: the host lost its power, or the endpoint had only the connection that is held.
An origin of 0.3 grants 2 s, and one of 0.4.0 [grants more behind a queue](bugs/dead-senders-write-lands-many-seconds-late.md), so their last frames pass for proof of life. No rule at the target closes this, since news of a death can always reach the receiving program first by another way.

## Undone, and restored

A failover closes connections too, and a saturated origin's frames are old, so they did not prove that it lived. In each of three saturated histories, 99 to 165 frames of a living origin found their lease cut and did not revive it, up to 1.6 s after the cut.
Work stood still in a silent fabric for 1,132 to 1,381 ms in those, and for 1,460 ms in the gate, where 1,000 are allowed. d1fd20d7 ran beside those three and took 1,037 ms, so part of that was the machine.
So the rule was removed. That was a wrong guess: the standstill stayed, and traces put it down to [work that waited for dead fabric lanes](bugs/work-waits-for-dead-fabric-lanes.md).

With that fixed, the saturated history ran with and without the rule, side by side on a busy machine, for two seeds. The longest standstill in a silent fabric was 443 and 551 ms with it, and 558 and 699 ms without. So it is back.

## Dials that were given up

The simulator then failed seed 38144. On a link of 2 Mbit/s, dials arrive long after their origin has dropped them. Each said hello and closed, and cut the lease again before any proof of life could cross the queue.

| In 20,000 seeds of *crawl* | Seeds in which a write expired | Seed 38144 |
|---|---|---|
| No rule (a third of 60,000) | 2,300 | passes |
| Every hang-up counts (likewise) | 11,100 | fails |
| Proof need only be later than the first hang-up | 11,000 | fails |
| Only a connection that has brought a frame counts: chosen | 4,000 | passes |

So a sender that dies with one used connection, and that one held up, keeps its whole lease. The tests' connection now brings a probe before it closes.
