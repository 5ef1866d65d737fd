# A put of which nothing was written gave `cancelled` in place of its rejection

**Status:** fixed.

**Found by** independent testing, in the simulator alone. It was not shown on real processes.

**How it showed.** Two `rationed` seeds failed with "got cancelled instead of bad_key" when built with `-O1`, and passed with `-O2`. The error says less than it could, but nothing untrue.

**Cause.** The target marked a put as begun, and then allocated room for the read. Memory ran out there, and the key was revoked before the put came again.
The two builds do not fail the same allocation, probably because the optimizer leaves some out. So a seed with a shortage may replay differently in another build.

**Fix.** `Target::plan_read` marks it last. `take_payload`, the other place, allocates nothing between the mark and the copy.

**Test.** `sim.APutThatWasNeverReadForWantOfMemoryHasNotBegun` and the one after it fail without the fix, in the build with ASan.
