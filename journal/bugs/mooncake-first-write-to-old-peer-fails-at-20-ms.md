# The first write to a Mooncake engine of the last release fails at a round trip of 20 ms

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** With etcd and no fault, an upgraded sender's first write to each engine of the last release gave -1,
though the memory had been registered over a second before. That was so in 5 of 5 at each of 20, 30 and 40 ms to the
peers and etcd, and in none at 15 ms or with upgraded peers.

**Cause.** `look` in _search.py called `Registry.connect` three times in turn, each with a request to etcd and a
handshake, before the table was read. A first write so took about 27 round trips, where it took 12, and `_is_old_enough`
allows an older engine half a second from the start of the call.

It came with 8b314a0, the fix by which the engine reaches only a node that has claimed the peer's name. 083a30c and
a585486 succeed at 40 ms.

**Fix.** Only the first endpoint comes from `Registry.connect`. The other two are made from it by a new call, `Node::connect_like`, which wants the same name and asks nobody.
The first is dialled while the table's handle is being looked up. The table is now read after 13 round trips, one more than it used to be: the original case holds at 20 and 30 ms, and at 40 ms it meets
the half second that [is documented](../../docs/mooncake.md#what-to-expect) for an engine that tells no times.

**Test.** `test_a_distant_etcd_fails_no_first_transfer_to_an_engine_that_tells_no_times` in bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
`test_with_etcd_a_living_peer_is_reached_though_another_has_its_first_address` in mooncake_test.py guards the name.
