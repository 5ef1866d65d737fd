# An endpoint kept a dead process's lanes beside its successor's

**Status:** fixed.

**Found by** `Learning.APeerThatRestartsWithOtherLanes…`, in 22 of 500 crowded runs under TSan. It was [eased with a wait](../tests-that-failed-by-chance.md) at the time.

**How it showed.** After a restart, a reset and a ping, snapshots listed lanes that the peer did not have, and they were dialled.

**Cause.** After 100 ms of silence an endpoint dials the lanes that it was given beside those of a successor. A slow reset is such a silence, and so is any stall. Only a later handshake took them away again, and there need not be one.

**Fix.** They go as soon as the process answers, before any completion is told.

**Test.** That test has its first form again, and passed 500 of 500 runs under TSan, ten at a time on three cores. `Learning.APredecessorsLanesAreDialledOnlyWhileItsSuccessorIsSilent` makes the silence with a stall.
