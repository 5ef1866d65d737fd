# Rivals on an overloaded fleet

**The problem.** The [one rule](one-rule-for-a-late-lane.md) was taken out once, for what it did on 64 virtual machines of two cores, any to any, with no fault. With cores overloaded it replaced 1,468 lanes, where
the old policy replaced none. In a twofold surge behind a cap of 300 Mbit/s it failed 2 to 8 living peers a run, where the old one failed 1 to 4. We logged every rival that won, and every silence of over 600 ms.
Each figure below is one run's, on one cluster.

## Replacements: the mute connection was ours to read

We had guessed that the wait was too short, being sixteen round trips from before the queues. It was not: it was at its cap in nearly every case. The log showed connections that had been "mute" for 600 ms,
**with a probe that we had not yet written**, or that had arrived long ago. A busy node runs its timers and handshakes first, so the rival's welcome overtook the old connection's answer in our own process.
The old policy had the same flaw, and hid it behind its flag for congestion.

| Offered 2.6 times the usual load | Lanes replaced |
|---|---|
| The old policy | 0 |
| The one rule, as it was | 3,231 |
| ...with every rival turned down until 750 ms, as the old one did | 479 |
| ...or with a probe's time counted from when it is written | 1,658 |
| ...or with the timer looking for unread bytes | 175 |
| **Both of those, and a rival gives way if the old connection has stirred** | 69 |

The last three rows lack the check of a rival's own handshake, which we hoped to delete. It stays: under the cap, 281 lanes were replaced without it, and 97 with it.
Turning rivals down regardless would have [put off the deadline](what-counts-as-an-answer.md#late-again-rivals-that-were-turned-down) again. Promise 6 is exact without it.

## Failed peers: four lanes were one try

All were first contacts. In the dumps, the four lanes of an endpoint had reached each step of their handshakes in the same millisecond. They were dialled together, and a full queue drops all that comes together.

| In the surge | First contacts over 0.9 s | Over 1.2 s | Over 1.5 s | Failed |
|---|---|---|---|---|
| As it was | 130 | 35 | 10 | 3 |
| A smaller first window where the handshake was slow | 126 | 31 | 3 | 3 |
| The dialler speaks first, and so knows when TCP has connected | 108 | 17 | 3 | 0 |
| Rivals are staggered across the lanes | 74 | 9 | 3 | 1 |
| **...and are timed from their last step, not from the dial** | 67, 57 | 11, 9 | 1, 0 | 0, 0 |
| ...and the dialler speaks first | 57, 50 | 15, 6 | 2, 0 | 0, 0 |

Knowing of TCP's connection was the plan. Beside staggering it gains too little for a packet and a wake-up more on every new connection. The smaller window had once seemed to halve the failures; that was chance,
which is why we counted silences too. The last two rows also let rivals keep their time up to the deadline. We put back the quicker dials of the last 600 ms, which a short outage on a LAN needs.

With all of it, on another cluster, [no peer failed in eleven runs](older-figures/scale.md#64-any-to-any).

## What is left

- On a link that overloaded, a first contact can still lose every try for two seconds.
- If handshakes pass on every lane and nothing else does, connections are replaced 14 times a second until the deadline. No back-off slows that.
