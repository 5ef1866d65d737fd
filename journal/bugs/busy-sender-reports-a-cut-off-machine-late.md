# A sender whose own link is full reports a cut-off machine late

**Status:** fixed. It was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** Work for 64 nodes of a machine that was cut off failed after 3 to 6 s, while the sender's own link was overloaded by work for another.

**Cause.** Questions were rationed as long as any machine answered through a queue. Those to the silent one gave no tokens back.

**Fix.** They are rationed only for a machine that itself answers. The verdicts then took 2.10 s, and 2.23 s at most.

**Test.** `HeldWorkForManyPeers.AllFailsOnTime*`, and `AQueueThatOthersKeep.*`. The scene on real processes is not in the gate.
