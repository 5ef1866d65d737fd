# A lane took an IPv6 address that the kernel had refused as a duplicate

**Status:** fixed.

**Found by** independent testing of a machine's cards and addresses.

**How it showed.** A card was given another machine's address beside its own. `%eth1:7000` announced the other machine's, and the
port was shown as up.

**Cause.** `getifaddrs` lists an address that is `dadfailed` or `tentative` like any other, and a lane's listener may be bound to
any address.

**Fix.** `Host::read` takes the flags from `if_inet6` in procfs. A duplicate is left out. A running node does not move to a
tentative address. One that is starting takes it if the lane has no other, since it could not otherwise start just after boot, but
the port is down until the check has passed. If the check fails, the port stays down, and the address stays listed as any lost one
does.

**Cost.** A new IPv6 address is announced a second or two later, and on a card with no carrier not until it has one.

**Test.** `Ports.AnIpv6AddressThatAnotherMachineHasIsNotOurs` and `Ports.AnIpv6AddressIsDownUntilTheKernelHasCheckedIt` in
tests/ports/link_state_test.cpp, which fail without the fix.
