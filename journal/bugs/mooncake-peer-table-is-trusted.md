# A member's table of buffers could make a Mooncake sender raise, or take all of its memory

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A table of 100 bytes made `send_probe` raise `struct.error`. One of 64 GiB with no empty row was read until
the sender was stopped.

**Cause.** The size came from the handle that the peer had published.

**Fix.** No more is read than an engine's table has, 32 MiB, and only whole rows. A shorter one gives -1.

**Test.** `test_no_more_of_a_peers_table_is_read_than_an_engine_can_have` in bindings/python/tests/mooncake_test.py, which fails
without the fix.
