# Full sockets and the fallback

*Partly overtaken: a silent lane is now found by [one rule for a late lane](one-rule-for-a-late-lane.md).*

*Overtaken: [reports](estimates-and-hedges.md) show what a full socket does, and the rule has gone.*

**Problem.** A replay dropped all three fabric lanes of six nodes for 2.6 s at a time, and left the fallback alone. Of 840
trains, 618 met a fault, and 111 waited for more than a second. No promise was broken, so no test had noticed.

A lane was accused only if it *owed* an answer: it had taken a probe, or an operation that was due. A socket that is full in
mid-frame takes no probe. If all that it carried had been sent ahead of a barrier, or was settled, it owed nothing. So it
still counted as working, the fallback was not allowed to carry, and the oldest operation, taken from the lane that *had*
been accused, had nowhere to go. What ended the wait was the rule for a broken MTU, after 2 s.

## Options

On a congested network most sockets are full and sound lanes are already accused too often, and every accusation is a reissue.

| | |
|---|---|
| A full socket owes an answer from when a probe was wanted | Had been seen to cure the replay. But it accuses any full socket in a lull, even while its siblings are moving. Not run under congestion. |
| The same, but only if the lane that answered is the fallback | Congestion opens the fallback too. Not built. |
| Accuse nobody, and let the fallback join in | No reissue at all, but a fifth flag for a lane's health, and a dead lane shows as `up`. Not built. |
| **Accuse full sockets only when every carrier is one** | Chosen. No new state or threshold. |

Every carrier must be full, have drained nothing, be quiet at the target and owe nothing. Then the oldest operation is on no
lane, and the old code could only wait. The price is one more round of probes, since the lane that owes is accused first. In
the same replay no train now waits for as long as 100 ms. `tests/protocol/jam_test.cpp` has the cases that must accuse nobody.

## The checker

The simulator asked for progress only once faults had stopped. Now it also asks while they last, if some lane is sound.

**The first version missed the planted bug in a million seeds**, although one seed in a thousand reached the jam. A wait
of a second needs a long outage in which nothing else happens, and the scenarios had been made to be eventful. With a share
of seeds that have only a 3 s blackout and small sockets, 105 of 200,000 caught it.

It then found a second way to wait. A cold endpoint's fallback leaves the fabric 10 ms and twice its own handshake to
connect. A pause of either process during that handshake counted, without bound: 1.7 s in the seed that showed it. Now the wait
also ends when the dial is given a rival, which is when we have stopped expecting it anyway.

Tightening the limit from 1 s to 400 and 500 ms showed four more kinds of wait. The protocol was not changed for them:

- A fabric that welcomes one connection after another, and breaks each in mid-bundle, keeps the work from the fallback. That is a
  broken MTU by another name, and has the same 2 s. The checker counts from the last new fault.
- With sockets of a few hundred bytes, a table of inline puts takes that long to arrive. The checker allows for it.
- A restarted target's refusal is lost two times in three when the simulated socket closes, and now and then a dozen times
  running. The simulator had called such a lane sound, which also failed the deadline checker in one seed of three million.
  It now records the loss as a fault of that lane. At first it excused any first answer that a hang-up lost, which
  would have covered for a target that hangs up without cause. Now it excuses only a refusal.
- An endpoint whose recent waits were 100 ms or more has a patience of 200 ms, and dials its fallback after three times that.
  **We had guessed that 500 ms was ample**, and one seed in three million showed this. The limit is back at 1 s.

## Afterwards, on a quiet machine

The replay's affected trains, p99, five runs in turn: 2,036-2,060 ms before, and 8.1-9.7 ms after.

Under congestion nothing changed. 24 nodes behind 300 Mbit/s links, no faults; medians of three runs in turn, before / after:

| Load, buffer | Train p99, s | Reissued | Lanes replaced |
|---|---|---|---|
| 0.6, 5 ms | 2.86 / 2.87 | 11.2% / 10.7% | 1,421 / 1,335 |
| 0.85, 5 ms | 7.19 / 7.06 | 16.7% / 18.0% | 3,528 / 3,702 |
| 0.85, 50 ms | 6.79 / 6.75 | 6.7% / 6.7% | 915 / 943 |

Ten million seeds then found three more waits, each now with a test. Fabric lanes that passed only small packets handed a reissue round among
themselves while the fallback stood by. A fallback was released with an acknowledgement on its way. And a reissue's flush was
taken to cover later work. One is left, in 3 seeds of the ten million (6902151), and costs a millisecond: an endpoint that was given only its peer's fallback waits for its timer
just after it learns the other lanes.
