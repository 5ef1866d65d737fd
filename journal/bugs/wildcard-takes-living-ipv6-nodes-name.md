# A node that listened on `0.0.0.0` took the name of a living node on its machine's IPv6 address

**Status:** fixed.

**Found by** independent testing of the fixes to names in etcd.

**How it showed.** An agent on `[fd00::1]:7000` held a name, answered and renewed its lease. A second on
`0.0.0.0:7000` took the name at once.

**Cause.** `has_replaced`, from [an earlier fix](live-name-stolen-by-shared-lane.md), took any wildcard on the
holder's port as proof that the holder's socket was gone. IPv4's wildcard excludes no IPv6 socket.

**Fix.** A wildcard covers its own family. IPv6's covers an IPv4 socket only if the claimant advertises that,
since `net.ipv6.bindv6only` may be set. Anything else takes both witnesses.

**Test.** `Addresses.ListeningOnEveryIpv4AddressDoesNotTakeTheNameOfALivingNodeOnIpv6` in tests/ports, which
fails without the fix.
