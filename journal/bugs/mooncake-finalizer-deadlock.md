# A Mooncake engine deadlocked when a buffer's finalizer unregistered it

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Three of three single-threaded senders hung for good within 200 requests, with `unregister` under `__del__`
under `register`.

**Cause.** The engine allocated while it held its locks, and the collector can run a finalizer at any allocation.

**Fix.** The engine's Python code has no lock left. Buffers change in single calls to C++. Transfers are driven by a thread that
never takes the GIL, so a finalizer that waits for one holds up nothing that it needs. [Raw addresses](../raw-addresses.md) has
the parts.

**Cost.** One more thread for each engine. A synchronous write of 4 KiB over loopback took about 115 µs before and after, on a
busy machine.

**Test.** `test_a_finalizer_may_make_any_call_in_the_middle_of_any_other` in bindings/python/tests/mooncake_interrupts_test.py,
which fails without the fix. The test of threads beside a neighbour's buffer reached into the old link to send under a bad key.
It now sends under a key that has really been revoked, and checks that this is refused.
