# After Ctrl-C in batch_unregister_memory, a buffer stayed open to peers

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** In a quarter of the rounds a later `unregister_memory` raised `KeyError`, and a peer that had the key still
wrote to the buffer.

**Cause.** Removing the row, forgetting the buffer and revoking its region were separate steps of Python code.

**Fix.** They are [one call to C++](mooncake-interrupt-uses-freed-buffer.md), for the whole batch. It waits for our own
transfers even at an address that is no longer registered.

**Test.** `test_wherever_unregistering_is_interrupted_another_call_finishes_it` in
bindings/python/tests/mooncake_interrupts_test.py, which fails without the fix.
