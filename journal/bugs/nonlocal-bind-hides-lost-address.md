# With `ip_nonlocal_bind`, a port that had lost its address was shown as up

**Status:** fixed.

**Found by** independent testing of a machine's cards and addresses.

**How it showed.** A lane was given by address, and its card was flushed and set down. Nothing was logged, and `stile_port_up`
stayed 1. An agent whose only address was mistyped started without a warning.

**Cause.** An address that no interface lists was taken for the machine's if it could be bound. With that setting, any can.

**Fix.** `lanes::is_local` also asks routing, by connecting a UDP socket, which sends nothing and needs no netlink. It does so for
IPv6 too, which has the same setting. An address that is ours by a local route still counts (for IPv6, since
[a later fix](ipv6-address-by-local-route-is-refused.md)).

**Cost.** On such a host, a node none of whose addresses is there yet is now refused at the start, as on any other.

**Test.** `Ports.ALostAddressIsNoticedWhereAnyAddressMayBeBound` in tests/ports/link_state_test.cpp, which fails without the fix.
