# Counting from the last progress

**The problem.** Under TSan on a busy machine, the [history check](../tests/history/README.md) sometimes
found an operation waiting 2.3 to 2.7 s in a total outage. It counted from the start of the outage.
Promise 6 counts from the last progress. Someone who has not read the transport judged five such histories.

| Fault | Last progress on record | What became of the operation | Whose fault |
|---|---|---|---|
| Requests dropped | A success at 147 ms | Failed at 2,438 ms, with 120 ms excused | The rule's |
| Requests dropped | A success at 633 ms | Failed at 2,789 ms, with 170 ms excused after that | The rule's |
| Requests dropped | A success at 911 ms | Failed at 2,906 ms | The rule's |
| The target dead | A get completed at 733 ms | Failed at 2,740 ms | The rule's |
| Requests dropped | The target applied blocks until 2,637 ms | Succeeded after the outage | Not decidable: nothing recorded when acknowledgements arrived |

**The options.**

- *Count from the last success.* It misses pieces that were acknowledged, and answers to probes.
- *Count from the last change of the target's memory.* It misses gets and probes. It also excuses an origin that
  hears nothing, because it is the answers that are dropped.
- *Count from when the target's receive queues emptied.* The same excuse, and it misses a dead target's last answers.
- *Count from the origin's last read from that target, by the kernel's byte counts.* Chosen: no progress and no answer
  can come later. The time for which the target had read nothing when it wrote is taken off, so a heartbeat gains nothing.
  Its weakness is that one endpoint's answer counts for its siblings.

The allowance, the faults, the load and the seed are unchanged. The looking takes about 2% of a client's CPU time.

**As strict.** Ten forgeries must each be caught at 310 ms late and let through at 290 ms. A client that was made to see
each `peer_failed` 400 ms late was caught in outages both ways and each way, in a stop and in a death. There, the
new rule measured at most 14 ms less than the old.

**The result.** Twelve runs under TSan on a saturated machine all passed. The old rule would have failed three, in which
the origin was still reading answers 796, 1,006 and 1,209 ms into the outage. The second had the shape of the undecidable one.

**The review.** Someone else, who has not read the transport either, agreed that the old rule was wrong, but found the
new one less strict. Real histories were forged to look as if a peer's endpoints shared one deadline. The old rule
caught three of four, and the new one none. So each read now names its socket, and a second rule wants a different
socket for each endpoint that waits on. With no time excused, it caught that forgery in four new histories of four.
It objected to none of nine true ones, even with an allowance of 30 ms.
What can still hide is in [the check's README](../tests/history/README.md#the-last-progress).
The forgeries also no longer need the driver to have started the outage within 280 ms.
