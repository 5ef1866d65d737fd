# What a full queue is

## The problem

[The sparing search and the excuse for silence](admission-on-separate-machines.md) were armed once eight peers had been 50 ms late. Every history had four nodes, so none reached that code.
[A history with twelve peers](../tests/history/README.md#among-late-peers) was written. Its origin makes 25 first contacts a second behind a queue of 130 ms that others keep, and that loses nothing. On ea3e00eb:

| Episode | What broke |
|---|---|
| Lanes are cut just after the queue has gone | 21 adds stood still for over 1 s beside a lane |
| The fabric is cut behind the queue | 49 took over 1.75 s to reach the fallback, some 2.3 s |
| Peers are stopped, beside a dead lane | 21 had not failed when the stop of 3 s ended |
| The same after an outage of 0.6 s | 23 |
| The same while two lanes lose packets and two are clear | 12 |

The rule for a failover then counted from an add's issue, and not from the fault as the other histories do. That overstates the second row by up to 0.5 s for a few.

## The cause

The count of late peers was not it. **The node did not know what a loss is.** It took for one any first connect that came 150 ms late, and any message that others had overtaken.
So a dead lane, an outage and a paused peer each looked like a queue that overflows. With any long queue that set a limit, and earned every silent peer ten seconds. And the sparing search asked for no loss at all.

## What was changed

[The new search](the-new-search.md) has since replaced the rules. They were added in the order of the history's complaints, so only some have a figure of their own.

| Change | What it gained |
|---|---|
| A loss is a card's, which must be answering. A message's needs the kernel to have had no acknowledgement. A clear card ends all excuses. Sparing needs loss | Together, four episodes of six had no late failure or standstill |
| An outage is one loss, and a delay of 400 ms sets a limit only if a later question has it too | The episode with an outage |
| Short work is neither held nor sparing for a machine that has a clear card | The episode with two lossy lanes. In one run a limit had made two failures 0.4 s late, and in another an add stood still for 2.1 s |
| A connection's grace is renewed only by what that connection hears | A connected endpoint reached the fallback in under 1.75 s. It had taken 1.87 s, since the welcome on the new lane began the grace again |
| A first contact whose host was out of reach gets up to 1 s to pass a queue that has formed meanwhile | `FailsNobodyInItsBacklogOnABusyLink` holds again. Its first cure had also excused paused peers, whose kernels answer at once |
| A sparing search dials a lane again if the peer has spoken on it | `stile-sim --sparing`, which is new, failed a live peer whose one sound lane had lost a connection (seed 2287 of `stormy`) |

On real machines, a jammed tunnel held datagrams for 1 to 8 s. So a queue of 400 ms counts as full whether it loses packets or not, and so does a long one whose machine then falls silent. Only unit tests have reached those two rules.

## What failed

- **Counting an outage as one loss everywhere.** In the model of a link with no bound on its queue, a split at 80% then never drained: what the split lost is the only early sign of its backlog.
- **The same, unless the card was prompt before.** A jam begins as an outage does. At five times a link's packets, 1,081 and 1,409 messages for live peers failed, against none. Now the rule applies only where a queue had stood for 750 ms, and the node has no limit.
- **Finding an outage by a gap in the questions that were answered.** TCP retransmits those of the outage, and their answers fill the gap.
- **The kernel's acknowledgement and the narrower grace in a jam too.** Goodput was 286 to 327%, against 376 to 385%, and one run of three failed 46 messages. Either alone cost less. Neither applies in a jam now.
- **Excusing a first contact whenever its host is out of reach and its machine late.** A peer whose ports are filtered then failed after 2.6 s behind a standing queue.

## Leaders stay

With `may_lead` always false, the model's tests of a healed split all pass, and `throng` had [shown nothing](a-cache-of-connections.md). Real processes differ. These are cold handoffs of 4 KiB, for two seeds, with and without run side by side on four cores.

| A split | Drained after, with leaders | Without | Failed, with | Without |
|---|---|---|---|---|
| 1.2 s at 50% | 3.7 and 3.7 s | 4.6 and 6.1 s | 2 and 5 | 1 and 137 |
| 3 s at 50% | 4.7 and 4.8 s | 5.8 and 5.8 s | 183 and 200 | 324 and 213 |
| 3 s at 80% | 13.0 and 12.9 s | 14.0 and 15.4 s | 386 and 284 | 771 and 619 |

Without them the target of 5 s is missed, and twice as much fails at 80%. Admission cannot stand in for them, since the searches that meet a heal began before it.

## The targets once more

Real processes with a key, by `stile-bench scenario`, on four cores of a shared machine. These are single runs unless a range is given, and those of links ran four at a time. No block or counter was wrong in any.
Small work is 4 KiB on links of 1,500 packets a second, whose capacity was given as 280 handoffs a second cold and 480 warm. Large work is 2 MiB on 200 Mbit/s.

| A split: drained after; last failure after the heal | 1.2 s at 50% | 3 s at 50% (target 5 s) | 10 s at 50% | 3 s at 80% (target 25 s) |
|---|---|---|---|---|
| Small, cold | 3.6 s; 1.0 s | 4.6 s; 0.8 s | 5.0 s; 1.4 s | 12.7 s; 1.8 s |
| Small, warm | 4.3 s; 1.3 s | 4.7 s; 1.3 s | 3.3 s; 0.7 s | 5.9 s; 1.3 s |
| Large, cold | 2.2 s; none | 1.5 s; none | 1.4 s; none | 5.9 s; 0.03 s |
| Large, warm | Not run | Not run | Not run | 6.5 s; 0.03 s |

Nothing failed 5 s after a heal, so all that were run meet their targets.

| Overload: goodput in the second half; live work failed | Twice | Five times | ea3e00eb | Target |
|---|---|---|---|---|
| Packets, cold | 107%; none | 104%; 0 to 3 of 14,248, in four runs | Five times: 103 to 104%; 0 to 3 | 85%; none |
| Packets, warm | 259%; 9 of 10,083 | 307 to 389%; none in four runs | Five times: 340 to 416%; none | 85%; none |
| Bytes, cold | **36 and 37%;** none | **8 and 21%;** none | 32%, and 12% | 85%; none |
| Cores, cold, each run alone | 103%; none | 91 and 100%; none | Five times: 98% | 75%; none |

Three of each four runs at five times the packets preceded the last small changes, to clear cards and redials.

- **The cores meet their target,** as they did on ea3e00eb. The earlier 65% was measured on a busy machine.
- **A link's bytes miss badly,** on ea3e00eb too, with 47 to 219 dials for each handoff that ended. [An earlier run](the-clock-is-the-peers.md#the-scenes) had 106% and 92%. [Admission begins late there](bugs/admission-of-trains-begins-late.md), and these runs end before it has drained what had begun.
- **A few live handoffs still fail at five times the packets, and at twice when warm.** In earlier runs such failures came at the onset. A node holds nothing until it has evidence, which takes a second of the two.

| Others | Measured | Target |
|---|---|---|
| 32 bulk senders on 1 Gbit/s: p99 of 32 KiB | **21.7 ms,** with a median of 8.2 | 20 ms |
| p99 of 2 MiB; largest share to least | 55 ms; 1.11 | 60 ms; 1.3 |
| A quarter of 64 nodes restart at 75% of a link: live work failed; slowest failure for the dead | None; 4.3 s | None |

That p99 is the fifth slowest of 400 transfers, among 35 processes on four cores. [Earlier runs](bulk-credits.md) had 10 ms, and four round trips behind the credits' queue of 2 ms take 8. The scoreboard and 4,096 nodes were not run here.

## What is left

- Behind a full queue a paused peer still fails up to 10 s late, and a failover can take 1.5 s for each connection that stalls.
- A node with over twelve pieces of work behind a queue that others keep [can still be limited](bugs/foreign-queue-holds-work.md). So can one that meets an outage within 750 ms of a queue's beginning.
- The simulator runs the sparing search, but not admission, which decides on it. That has the history, the model of a link and unit tests.
