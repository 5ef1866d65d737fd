# The history check, repeated

[The check](../tests/history/README.md) was run again at commit d6b9d18, by someone who has not read the
transport. **The soak failed two rules.** Each run was made once. The only change to the test was that nodes 0
and 3 now use `ZeroCopy::always`, and must be seen to lend. Commit 04746ed and later ones came after, and are not covered.

The runs went side by side on 32 cores shared with other work. The load average was between 6 and 66.

| Run | Handoffs | Floods | Connections reset | Kills | Lent | Time excused | Result |
|---|---|---|---|---|---|---|---|
| `./dev soak`: seed 6, 600 s | 511,851 | 69,429 | 30,812 | 58 | 312 GB | 0.9% | **Broke promise 6 once, and the limit on memory growth.** Kept the rest. |
| `run.py --seed 7 --seconds 840` | 710,868 | 96,632 | 43,812 | 81 | 427 GB | 0.7% | Kept everything. |
| `ctest -R history` under TSan | 6,665 | 832 | 1,127 | 3 | 4 GB | 1.5% | Kept everything. The control and the 43 forgeries passed. |

## What the soak found

Both were open when this was written.

**One `peer_failed` came although lanes worked.** All of node 2's lanes were dropped for 1.5 s. About 25 ms into
that, it called `reset()` on an endpoint to node 0. The reset failed 2.007 s later, 510 ms after the outage had ended.
Its five other endpoints to node 0 had all completed work by then, and the next reset took 38 ms. The load average
was about 45, and gaps in scheduling account for about 115 ms of the 510. The cause is not known.

**Node 0's memory grew by 8.2%,** from 153,080 to 165,640 KiB, where the limit was 162,782. Its medians for each 30 s, in MiB:

    113 126 134 148 148 149 152 147 150 150 151 157 164 156 156 162 152 163 164 154 154

With seed 7 it grew by 4.9%, which is within the limit. An earlier soak, before lending, had kept the limit by only 0.2 MiB.
This does not tell a leak from the allocator's high-water marks. Descriptors and threads kept their limits in both long runs.

## Earlier runs

Seed 7 first found descriptors growing, from 130 to 142. After that was fixed, it found `peer_failed` coming late,
2.7 s after a kill. A run under TSan also broke promise 6, by 16 ms. All were [fixed in the transport](bugs-found.md),
and none came back here.

## After that

Each was run once. Builds and other tests were running beside all of them, and at times took every core.

| Commit | Run | Result |
|---|---|---|
| bb33fec | soak | Kept everything. |
| bb33fec | the suite under TSan | One `peer_failed` came early, as above. 2a163ab is meant to fix that. |
| 2a163ab | the suite under TSan | **Broke promise 6** (28 operations, up to 2,963 ms) **and the time allowed under 7** (a reset took 680 ms). |
| 2a163ab | soak | **Broke promise 6**: three operations failed after about 2,470 ms, net of gaps. Kept promises 1 to 5. |

**That left it open that on a saturated machine `peer_failed` can come late** ([since settled](09-deadlines-on-a-busy-node.md)). No run has shown a wrong byte, counter or
fetch. We think that a node whose timers wait behind its own work takes itself for starved, and excuses its
peer. Leaving that wait out of the reckoning was tried and not kept: in its one run, under TSan and a still
heavier load, ten operations failed early and eight late. Excusing a starved node is what ended the false
failures in [the storm of dials](a-storm-of-dials.md), so the two have to be settled together. Whether memory
grows is open too: one soak exceeded the limit.
