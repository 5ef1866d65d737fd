# On a full link an endpoint's work could stand still for over a second, with no fault

**Status:** fixed in part: about one seed in 700 of the simulator's `lockstep` weather still fails, and about one in 200 of the newer `siege` ([why](slow-sender-makes-others-rest.md)).

**Found by** an independent audit of the tests, which put back two cases that the simulator had lost.

**How it showed.** Only in the simulator so far, where work must move within a second while a lane is sound. It did not in 5 seeds of 1,000 of the `convoy` weather, which has sixteen trains
on one link. Nor did it in 2 or 3 seeds of 3,000 of `lockstep`, whose queues have no jitter. No answer was wrong.

**Cause.** An endpoint that got 2 MB/s kept 2 MiB in flight, since its idle lanes were presumed fast. When the oldest piece was hedged, it went behind most of a second of later ones.
A first pace that was far too high did the same, and reissues were held to no window at all.

**Fix.** Once a lane has shown itself slow, the least window goes by the endpoint's pace. A slow lane takes no more than it will send in 100 ms, reissues included (`Striper::is_full`).
A first pace is timed from when its flight left. No seed of 2,000 convoys then failed.

Sending the oldest piece by the lane that is delivering was tried first, and changed nothing: 10 seeds of 300 stood still for 500 ms with it, and 11 without. That lane is the one with the queue.

**Cost.** None was seen, in one round on six cores: the scoreboard's `pull` went from 1.07 to 1.06, its `slow` from 1.2 to 1.1, and handoffs on loopback were level.

**What is left.** In a seed of lockstep (433, on earlier code) another machine's packets take each place in the queue as it comes free. For a second no full-sized packet of the victim's gets through, on any of seven connections.
No choice of lane can help that. The winner would have to hold back, and nothing asks it to: its pieces arrive quickly, so the target sees no [crowd](../../docs/internals/protocol.md#a-crowded-link).
In a seed of the siege (20, on earlier code) a train's first window leaves before any lane is known to be slow. When the crowd comes, the oldest piece waits for the one lane that is left to drain its part of that.

Since [lanes that all trickle are shared better](new-trains-use-slow-lanes-badly.md), 7 of the siege's first 750 seeds fail. So do 8 of lockstep's first 5,640, as many as with 0.2.1.

**The siege's standstills** made about one change in six fail the gate, which allows 3 in 150. In nearly all, a lane that still seemed fast had been given up to eleven pieces just as the crowd came.
They took over a second to leave its socket, and the oldest piece waited behind them, or for room beside them. Seeds in which work stood still for 700 ms, and for the gate's second:

| | 700 ms | 1 s |
|---|---|---|
| Before | 15 of 150 | 6 of 450 |
| A lane is held to its slow siblings' pace, though it has shown no queue | 11 of 150 | 4 of 450 |
| The oldest piece may join a lane that is full | 12 of 150 | |
| A silent lane is hung up while its work finds no other (eight times the replacements) | 12 of 150 | |
| Nothing is sent ahead of a fence on a slow lane, and the oldest piece may join a full one | 20 of 300 | 10 of 900 |
| **After 400 ms, the connection that is in the oldest piece's way is given up** (`multipath/clog.hpp`) | | **4 of 900** |

The last acts only while the target names pacing delays, and a question of the last 300 ms has been answered. Without that second test it hung up behind [deep queues](x23-creeping-link-fails-living-peer.md), and 124 of 1,200 such seeds failed a live peer.
Retransmissions rose from 9.9% to 10.2%, and trains took as long as before.
At that rate one change in 200 should fail the gate. Grants, which would keep those pieces out of the socket, should replace it.

**Test.** `AClog.*` in tests/protocol, and `sim.WorkNeverStandsStillInAConvoy`, in which four seeds fail without the fix. What is left is shown by tests/known/work-stands-still-on-a-full-link, which is expected to fail.
Changes to the protocol move the failures to other seeds, so only a run of thousands can show a cure.
