# By its name in etcd, a dead Mooncake engine's transfers reached another that had its port

**Status:** fixed.

**Found by** a reading of the code during independent testing of discovery by name.

**How it showed.** An engine was killed, and within its lease another started on its first port. A write to the dead one's name
returned 0, into the other's memory.

**Cause.** The engine took the table of whoever answered at the address in etcd.

**Fix.** An engine that is in etcd publishes its name, which is read together with its table's handle. Another name is a
failure.

**Test.** `test_with_etcd_a_dead_peers_name_does_not_lead_to_whoever_has_its_port` in bindings/python/tests/mooncake_test.py,
which fails without the fix.
