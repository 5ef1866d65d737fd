# A lane that was withdrawn or began to refuse took its signs along

**Status:** fixed. It was never released.

**Found by** the simulator's seeds 100785 and 714614, and by `history.FirstContactsKeepTheirTwoSecondsAmongLatePeers`, once in 144 runs.

**How it showed.** In the seeds, `peer_failed` came 102 and 149 ms early. In the history, a contact that had been answered for 1.2 s failed 0.9 s after its peer was killed.

**Cause.** A member takes up the signs of its lanes only when the watch next looks at it. In the seeds a peer answered by a lane, and a millisecond later said that it no longer had it.
In the history, the dead process's host refused every lane. For a peer that refuses, no sign counted, not even those from before.

**Fix.** A member catches up before its lanes change. Once all refuse, it keeps its signs unless somebody goes on answering.

**Test.** `AWatchedPeer.ThatDiesKeepsItsSignsThoughItsHostThenRefusesEveryLane`, `sim.ASignOutlastsItsLane` and `sim.SoDoesOneByTheLastOfSixLanes`.
