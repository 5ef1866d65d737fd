# batch_unregister_memory with one unknown address left every buffer open to peers

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** The call gave -3, and a peer's writes to the two other buffers then landed.

**Cause.** It was all or none, like registering. But the caller of a clean-up goes on to free the memory.

**Fix.** It unregisters those that are registered, waits for their users, and then gives -3.

**Test.** `test_unregistering_a_batch_with_an_unknown_address_closes_the_rest` in bindings/python/tests/mooncake_test.py, which
fails without the fix. One line of `test_registration_takes_a_whole_batch_or_none_and_gives_mooncakes_codes` pinned the old
behaviour, and has gone.
