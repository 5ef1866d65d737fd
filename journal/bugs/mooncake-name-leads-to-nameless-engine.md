# A dead Mooncake engine's name in etcd still led to another on its port, if that published no name

**Status:** fixed.

**Found by** independent testing of the reworked Mooncake engine.

**How it showed.** An engine was killed. Within its lease another got its first port, and either used `P2PHANDSHAKE` or was of
the previous release. A write to the dead one's name gave 0, into the other's memory.

**Cause.** [The first fix](mooncake-name-leads-to-another-engine.md) took no name for the right one, and only engines in etcd
published theirs.

**Fix.** An engine that is not in etcd says so. One that says nothing is an older one, and must pass `Registry.connect`, between
two readings of its table's handle. A node that is too old to check a claim passes that only if it has every port of the
registered address.

**Cost.** Looking up an older engine takes one more request to etcd, and two to the engine.

**Test.** `test_with_etcd_a_dead_peers_name_does_not_lead_to_whoever_has_its_port` in bindings/python/tests/mooncake_test.py,
whose two new cases fail without the fix.
