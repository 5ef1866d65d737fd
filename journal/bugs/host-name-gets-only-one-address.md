# A host name meant its IPv4 address, even where that had no route

**Status:** fixed.

**Found by** an independent model that tried failures that others have reported.

**How it showed.** On a machine with only IPv6, `resolve` gave `peer_failed` for a name that had both kinds of address.

**Cause.** The first IPv4 address always won.

**Fix.** An address with a route comes before one without.

If both have routes, `resolve` asks by IPv6 too once IPv4 has not answered for 50 ms, and uses that answer only if IPv4 gives `peer_failed`.
To try each in turn would report a dead host after four seconds. To take the first answer would let a race choose between two nodes that have one port in different families.
`stile ping` still looked the name up by itself, as an independent model that tested the commands found. It now gives `resolve` the name. In a list of lanes, each name still means one address, since that lane is what it tests.

**Cost.** A node that is only on IPv6 is found after two seconds. A dead host with both is reported 50 ms later.

**Mooncake's engine** must know which address answered, since it puts that in place of the one that a peer on wildcards has guessed. So it tries the two in turn. A first contact with a dead host that has both takes four seconds.

**Test.** `test_a_name_means_an_address_that_has_a_route` and the next two in bindings/python/tests/host_names_test.py.
`…_reaches_an_engine_on_ipv6` there is Mooncake's.
