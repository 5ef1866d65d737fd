# A lone lane that still brought reports kept its work for two seconds

**Status:** fixed.

**Found by** the simulator, in seed 82 of `assault` with credits. It was not tried on real processes.

**How it showed.** Work stood still for over a second after the last fault. Two fabric lanes had lost their work. On the third nothing arrived, but the target's reports kept coming back by it.

**Cause.** A lane is late only beside a sibling, and the fallback was dialled only for a fabric that was quiet, or after two seconds without progress.

**Fix.** The fabric is also in doubt if the work has waited for 750 ms, and none of what its lanes owe has arrived meanwhile (src/protocol/dialer/fallback.cpp). The fallback is then the sibling.

**Cost.** One more dial, where TCP stalls all of an endpoint's connections for that long.

**Test.** Only that seed, in `sim.ThePromisesHoldUnderFaultsAndCreditsOnACrowdedLink`.
