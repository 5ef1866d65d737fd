# While etcd hung, threads failed each other's transfers to a peer of the release before

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Four threads wrote to a buffer that never changed, while the peer unregistered others. Some writes gave -1 each time etcd hung.

**Cause.** The [earlier fix](etcd-hang-fails-transfers-to-older-engine.md) read the table before waiting for etcd, but relied on the link's one
copy. Another thread replaced that meanwhile, so the table was read again, too late to count.

**Fix.** The call keeps the transfer that it bound before the wait.

**Test.** `test_nor_does_it_if_another_thread_reads_that_engines_table_meanwhile` in bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
