# A fenced signal announced a lost block once a restarted peer's index was replaced

**Status:** fixed.

**Found by** an independent model that tested the libfabric provider.

**How it showed.** The successor's counter was 1 with no block.

**Cause.** A removed peer's failure was kept by incarnation alone.

**Fix.** It is kept with its lanes. Until every error is read, a fence for a process that answers to them gets `-FI_ECONNRESET`.

**Test.** `LostBlock.StopsASignalThoughItsIndexHasBeenReplaced` in tests/libfabric.
