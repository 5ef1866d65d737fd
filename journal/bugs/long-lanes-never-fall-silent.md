# An idle endpoint with many long lanes probed them for ever

**Status:** fixed.

**Found by** the simulator's `eclipse` weather, with 16 lanes of 250 ms.

**How it showed.** Minutes after the last work, each lane was still probed twice a second.

**Cause.** Every report may begin a lane's trial, and a trial begins with a probe. On lanes so long, another trial was due by the time that was answered.

**Fix.** While no work waits, the answer to a probe begins no trial.

**Test.** The simulator's check that idle lanes fall silent, in `sim.ALaneThatComesBackInTimeIsFound`. Seed 4766 failed without the fix.
