# After one failed transfer, a dropped Mooncake engine went on letting peers write to its memory

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** After `del engine`, another process's write returned 0 and landed in memory that had been put to another use,
until the collector happened to run.

**Cause.** `Operation.wait` raised an exception that a local variable held. That cycle kept every calling frame alive, and with
them the engine. `Endpoint.__exit__` and `Registry.wait_for` did the same.

**Fix.** Errors of operations and transfers are raised from C++, and the registry lets go of its own. The error of a search that
several callers share is copied for each.

**Test.** `test_a_dropped_engine_stops_at_once_though_its_transfers_have_failed` in bindings/python/tests/mooncake_test.py,
which fails without the fix. So does `test_an_error_keeps_nothing_of_its_caller_alive` in lifetime_test.py.
