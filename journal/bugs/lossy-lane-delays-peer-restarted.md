# One lossy lane delayed `peer_restarted` by over a second

**Status:** fixed.

**Found by** an independent model that read the known issues. It breaks the history's `meeting_the_replacement_ends_the_wait`, which allows 650 ms.

**How it showed.** A peer restarted behind four lanes, of which one lost 30% of its packets each way. One endpoint waited 437 ms at the median and 1,505 at worst, and over 650 in 18 of 60 restarts.

**Cause.** A process is lost only once every lane has been tried. A handshake needs four or five packets in a row, so about one in five got through. That lane was dialled every 150 ms at best, and each dial ended the last.
Besides, a port at which only a successor answered was taken for mute after two seconds, and dialled less often still.

**Fix.** Once a successor has answered, each lane that keeps it waiting gets a parallel dial every 15 ms, and each of those has 400 ms for a step. Any process's answer shows that a port is not mute.
No finding is kept for longer or shared more widely, so [the wrong answers of an earlier cure](stale-absence-hands-live-peer-to-standby.md) cannot come back.
In 400 restarts, on cores with three times their load, the median is now under 100 ms and the worst 598.

Not built: a successor's proof that it holds all the old sockets. It needs a change to the wire, and does not help behind a relay or in another namespace.

**Cost.** While a successor waits for a lane that is dark, an endpoint holds up to 27 sockets for that lane, for two seconds. The node sends one port at most 500 such dials a second, after the first 100 ms.
Behind a queue on every fabric lane, on a ration, or on a saturated thread, there are no more dials than before.

**Test.** `ARaceOfLanes.AndThatLaneWaitsForNoTurn` and the two after it, and `Rivals.ToAPortWhereAnotherProcessAnswersAreNotSlowed`, in tests/protocol.
