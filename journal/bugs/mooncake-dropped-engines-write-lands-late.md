# A dropped Mooncake engine's failed write can land on a new engine's

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** A relay held a write, which gave -1. The engine was dropped, and another wrote to the same address, which gave 0. The relay delivered, and the buffer had the failed write's bytes.

**Cause.** Only a reset of the endpoint that sent a write, or a revocation at the peer, shuts out its bytes. The endpoint goes with its engine, and to the peer the new engine is just another sender.
A sender that restarts is in the same position.

**First fix.** A dropped engine passed its writes in doubt to its process, where no engine could write to those bytes until the peer registered the buffer anew.
That locked sound senders out, and did nothing for one that restarts.

**Fix.** Each write takes a [ticket](../tickets.md), and the peer refuses an older ticket's bytes where another sender's newer one has written. The lock-out is gone.

**Test.** In bindings/python/tests/mooncake_senders_test.py, `test_a_dead_senders_write_never_lands_on_its_successors` and
`test_a_dropped_engines_write_neither_bars_a_new_engines_nor_lands_on_it` fail without the fix.
