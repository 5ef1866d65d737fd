# A scatter transfer overwrites memory that was registered again after its call began

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names, on 8b727486.

**How it showed.** No fault. A sender calls `scatter_transfer_sync_write_with_ticket` with 600,000 fragments. 20 ms into that call the receiver unregisters the buffer, fills it for its next request, and registers it again. The one-way delay is under 0.1 ms. `COMPLETED`, and all 38 MB of the next request are overwritten. 12 tries of 12.

**Cause.** `_scatter` expands its fragments in Python (bindings/python/stile/mooncake/_scatter.py:70-75) before the call's time and the local serial number are taken (_batches.py:79, 89, 120). That lasts about half a microsecond for each fragment, and as long as the thread is paused or waits for the interpreter's lock. Whatever either end registers meanwhile counts as older than the call. All four scatter calls have it, and the `_pages` calls a shorter gap (_scatter.py:49-51).

**Fix.** Fragments are expanded after the call's moment is taken.

**Test.** mooncake_reuse_test.py.
