# A scatter read goes on filling its buffer after its ticket has been dropped

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names, on 8b727486.

**How it showed.** No fault. A program calls `submit_scatter_read`, gives up after `drain(1)`, drops the ticket, and uses the buffer again. An exception that leaves the ticket's function does the same. The drop returns at once, and the read later overwrites what the caller has written. 4 runs of 4. By reading: a write would send the changed bytes, and a failure of such a transfer is never logged (M18), since it has been taken out of `batches`.

**Cause.** `ScatterTransferTicket` has no finalizer (bindings/python/stile/mooncake/_types.py:68; _scatter.py:79).

**Fix.** The ticket's finalizer waits.

**Test.** mooncake_reuse_test.py.
