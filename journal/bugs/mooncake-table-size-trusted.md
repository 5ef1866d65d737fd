# The Mooncake engine read as much of a peer's table as the peer said there was

**Status:** fixed.

**Found by** a reading of the code during independent testing of the Mooncake engine.

**How it showed.** A member that published a longer region as its table had all of it read into memory, and believed.

**Cause.** The size came from the handle that the peer had published.

**Fix.** No more is read than an engine's table has: 32 MiB.

**Test.** `test_no_more_of_a_peers_table_is_read_than_an_engine_can_have` in bindings/python/tests/mooncake_test.py, which fails
without the fix.
