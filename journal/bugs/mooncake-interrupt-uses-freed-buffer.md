# After Ctrl-C in a transfer, the Mooncake engine wrote to a buffer that had been unregistered

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Ten of 120 interrupted reads wrote up to 51 MB after `unregister_memory` had returned 0. An interrupted
`batch_unregister_memory` also left buffers open, and raised `KeyError` from then on.

**Cause.** Python runs a handler as a C call returns: here, between issuing the transfer and recording which buffers it used, or
between removing a row and revoking its region.

**Fix.** The buffers and their users are kept in C++, and each change is one call that runs no Python code. If the wait in
`unregister_memory` is interrupted, the transfers are cancelled, since a finalizer's caller frees the memory whatever is raised.

**Test.** `test_wherever_a_read_is_interrupted_unregistering_gives_its_buffer_back` and
`test_wherever_unregistering_is_interrupted_another_call_finishes_it` in bindings/python/tests/mooncake_interrupts_test.py,
which fail without the fix. An older test interrupted `unregister_memory` by mocking a call that the engine no longer makes.
`test_unregistering_that_is_interrupted_in_its_wait_cancels_our_transfers` replaces it, with a real signal, and asks that the
transfer has ended before the buffer is freed, not after.
