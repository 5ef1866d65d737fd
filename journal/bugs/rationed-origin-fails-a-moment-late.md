# On a ration, the simulator finds `peer_failed` late, or a sound lane that is missed

**Status:** fixed in part: about one seed of 200,000 still misses a sound lane, or fails a moment late. The four that are traced below now hold, but 1460395, 1795466, 1861608 and 1893300 show it.

**Found by** running the simulator's `rationed` weather beyond the 20,000 seeds of the gate.

**How it showed.** In some seeds the error was up to 30 ms overdue by the deadline checker. In others `peer_failed` came, or work stood still, beside a lane that was sound. It was never seen on real sockets.

**Cause and fix.** There were several.

| Seeds | Cause | Fix |
|---|---|---|
| 200206, 53044, 714867, 907007 | The checker's. Time for which the first question after an answer waits for the origin's own thread [does not count](../../docs/internals/protocol.md#the-two-seconds). The checker learnt of that wait only when that very question left. In these it was given up, lost with its connection, or overtaken by another | It is told then too, within the same bounds |
| 993473 | The origin was stopped in both steps of a handshake, and took 1.3 s for the lane's round trip. It then allowed 4.8 s for the rest. That needs no ration | If its stops can explain the figure, it allows what a lane of 500 ms needs |
| 800025 | After an answer that brought no progress, the next silence did not begin with glances, but with a second full turn | Any answer begins a round |
| 862889 | A round of glances was interrupted for the fallback's sake, though there was none | Only if there is one |
| 849301 | One fabric lane and the fallback answered probes and passed no work. After the fallback, that same lane always came next, until the limit of 30 s | A fallback leaves the fabric's order as it is |
| 1081447 | Of several lanes that answered, the first in order always won, though it passed no work | While the fabric is distrusted, the one that has least lately lost work wins |

**Cost.** A lane that has never been measured and is over 600 ms long may be given up in its first handshake, if the origin has been stopped for longer than that in the same silence.

**What is left.** Four of the 900,000 seeds from 700000 on fail, where six of the first 350,000 did. No fix has been tried for these.

- 1573319 and 1588817: there is no fallback, and the lane that passes no work is the shortest. It answers first, and the others are hung up in mid-handshake. To hold it back could fail a peer that has no other lane.
- 1315798: the origin has one descriptor and is stopped in a handshake, which earns that lane turns of 750 ms. It then falls silent.
- 1399823: the origin has one descriptor, and six lanes fall silent one after the other, each once it has connected. Each takes a turn of 250 ms. Shorter turns would fail slow peers.

Seeds 2007805, 2095669 and 2108456 fail too: the work stands still beside a lane that has been sound for 1.5 to 4.3 s. They have not been traced.

**Test.** `FewDescriptorsOnNarrowLanes.FindsTheOneThatPassesWork` and `AnOrigin.ThatWasStoppedInBothStepsOfAHandshake…` in tests/protocol/few_descriptors_test.cpp, and the seeds above in sim/CMakeLists.txt.
Those of 714867 and 907007 (`sim.AndOneThatWasLostWithItsConnection` and `sim.AndOneThatAnotherOvertook`) no longer guard the checker's fix: they fail without it on the protocol of 0.2.1, but pass either way on today's.
None of the 250,000 seeds from 2000000 on tells the two checkers apart.
The planted bug `not-asking-is-an-excuse` guards the checker. tests/known/rationed-origin-fails-a-moment-late runs all eight, and is expected to fail.

**In 0.4.** Rations [are gone](../a-cache-of-connections.md), and the weather now has a small cache of connections. Of the eight seeds, 1861608 still fails, 16 ms late. [The old scenes](../requiring-the-old-scenes.md) has the method.
