# A fenced signal by a second index passed a block that was lost in a restart

**Status:** fixed.

**Found by** an independent model that tested the libfabric provider.

**How it showed.** The counter was 1 with no block.

**Cause.** Only an insertion made an index be asked again, and the text had been inserted before the restart.

**Fix.** When an index meets a process that answers to another index's address, that index is asked again, and fences heed it. Going by the first socket alone let a dead node hold up another that listed the same private socket, so the hosts must agree too.

**Test.** `LostBlock.StopsASignalByTextThatWasInsertedBeforeTheRestart` in tests/libfabric.
