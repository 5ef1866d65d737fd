# While etcd was away, a Mooncake peer that had failed once stayed unreachable

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** With etcd stopped and the peer back from a pause, six threads' transfers all gave -1, the last after 12 s.

**Cause.** After a failure the engine started from the name, and never tried the link that it had. Each thread waited out etcd
in turn.

**Fix.** The name and the known process are tried side by side. The name's answer counts if it comes within half a second, since
the name may have moved. Otherwise the known process will do, which proves itself by its table's key.

**Test.** `test_a_known_peer_is_reached_again_while_etcd_is_away` in bindings/python/tests/mooncake_test.py, which fails without
the fix. So does `test_no_transfer_to_a_known_peer_waits_out_an_etcd_that_hangs` in mooncake_timed_test.py.
