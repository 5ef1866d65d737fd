# An IPv6 address that was the machine's by a local route was refused

**Status:** fixed.

**Found by** independent testing of the fix for [`ip_nonlocal_bind`](nonlocal-bind-hides-lost-address.md), which caused it.

**How it showed.** After `ip -6 route add local fd00:9::/64 dev lo`, an agent with `--listen [fd00:9::5]:7000` said that the
machine had no such address, and did not start.

**Cause.** `lanes::is_local` required the kernel to choose the address as the source for itself. IPv6 chooses only among the
addresses that interfaces have.

**Fix.** A local route that holds the address, in procfs's `ipv6_route`, counts too. That file does not say which table a route
is in, so a local route for all addresses, which transparent proxies keep in a table of their own, is left out.

**Test.** `Ports.AnIpv6AddressIsOursByALocalRouteButNotByThatOfATransparentProxy` in tests/ports/link_state_test.cpp, which
fails without the fix.
