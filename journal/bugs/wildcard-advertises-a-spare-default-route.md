# A node on a wildcard advertised the card of a spare default route

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A second card had a default route with a high metric, as DHCP gives. The node advertised that card, and peers that were not on its network got `peer_failed`. 0.3.0 does so too.

**Cause.** Routes' metrics were not read, so the card whose name sorts first won.

**Fix.** Of cards that are otherwise equal, the lowest metric wins. At first that compared IPv6 routes of other tables too, as an independent model that tried to break the fix found.

**Test.** `test_a_wildcard_advertises_the_default_route_that_has_the_lowest_metric` in bindings/python/tests/host_names_test.py.
