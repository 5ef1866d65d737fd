# A host name meant its IPv4 address, even where that had no route

**Status:** fixed in part: not if both families have routes.

**Found by** an independent model that tried failures that others have reported.

**How it showed.** On a machine with only IPv6, `resolve` gave `peer_failed` for a name that had both kinds of address.

**Cause.** The first IPv4 address always won.

**Fix.** An address with a route comes before one without.

**What is left.** If both have routes, only IPv4 is tried. To try each in turn would take two seconds for each.

**Test.** `test_a_name_means_an_address_that_has_a_route` in bindings/python/tests/host_names_test.py.
`test_a_name_with_routes_for_both_families_…` in bindings/python/tests/known_issues_test.py shows what is left.
