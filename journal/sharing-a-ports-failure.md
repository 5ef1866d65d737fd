# Sharing a port's failure

**Problem.** A port fails toward every peer at once, and most endpoints are idle when it does. Each then gave the dead lane a third of its next block, and found out for itself.
In `stile-bench scenario card`, the first train to each further peer took 3.0, 5.7 and 3.1 times as long as later ones.
Nothing that endpoints shared would do: `SilentPorts` is of one peer and only limits dials, and `QueueGauge` knows of delays. A card that loses its carrier was already seen by the node.

**The difficulty** is that a silence does not say which end is at fault, and among 512 hosts some far port is usually dead.

| Option | |
|---|---|
| Condemn our port after silences toward two machines | Two trains pay, and two dead far ports condemn a sound one |
| Probe idle lanes when one endpoint finds a silence | Thousands of wakeups for endpoints that may never be used again |
| Mark the lane silent in the other endpoints | It logs a fault that they have not met, and has their connections replaced |
| **Have the others ask first** | Chosen. Their next work goes by the other lanes, until a probe or a dial on that one is answered |

Asking first costs a sound lane one round trip, so a single witness is enough, and no verdict is needed. The first answer from any peer ends it for all but the machine that was silent.
A lane that returns is found by that probe and the usual redials, so no bound has changed. A cold endpoint that needs one lane dials another first.

[Probation](probation.md) costs more, so that needs strikes from two far ports. One that is on probation itself is no witness, or two bad hosts could keep our port there for ever.
Two hosts that turn bad on one rail within 8 s can still put ours there once or twice, until trials toward any other peer have passed.

**Gain.** On 32 quiet cores, in turn, those first trains now take 1.2, 1.7 and 1.5 times as long as later ones. With no fault they take 1.8 to 1.9 times, so the fault adds nothing that shows.
The p99 of all trains with a dead card fell from 12.5, 19.1 and 14.4 ms to 7.8, 8.0 and 8.2, against 7.3 to 8.0 with a sound one.

**A wrong guess.** We expected cold endpoints to gain most. With blocks they never paid for a dead port: they dial every lane, and the dead one does not come up. It is those with idle connections that did.

**Caught in review.** At first every silence toward a far port renewed the doubt of ours. Steady traffic to one host with a dead card would have made every other train ask first. Now only the first does.

**Not shared:** an endpoint that is at work when the port dies finds out for itself, in the same few milliseconds as the first. The ranks of one host do not tell each other.
