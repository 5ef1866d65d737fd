# With a short lease, one hung member of etcd made living nodes lose their names

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** With a lease of 2 s, names went missing for a moment though two of three members served.

**Cause.** A renewal gave the hung member the whole timeout, however short the lease.

**Fix.** In a renewal, every member but the last has at most an equal share of three quarters of the lease. That was [later cut further](hung-etcd-follower-gives-away-living-name.md).

**Test.** `OutageOfOneMemberTimed.ALeaseThatIsShorterThanTheTimeoutOutlastsAMemberThatHangs` in
tests/registry, which fails without the fix.
