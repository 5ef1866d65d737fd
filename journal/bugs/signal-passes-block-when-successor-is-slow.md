# A fenced signal announced a torn block if the restarted peer paused for 3 s

**Status:** fixed.

**Found by** an independent model that tested the libfabric provider.

**How it showed.** The call was accepted after 2 s, with half of the block missing.

**Cause.** Silence at the old address was taken to mean another process.

**Fix.** If the fence's own process has that address's first socket, silence refuses the fence with `-FI_EHOSTUNREACH`.

**Test.** `LostBlock.StopsASignalThoughTheSuccessorIsSilent` in tests/libfabric.
