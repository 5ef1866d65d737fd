# With the first of two name servers down, `resolve` failed a living peer

**Status:** fixed.

**Found by** independent testing of [the limit on a lookup](dns-outage-overruns-etcd-timeout.md), as a regression from it.

**How it showed.** Half of all calls gave `peer_failed`, and so did every one that had two ports.

**Cause.** A thread that got an earlier lookup's stack got its resolver's numbers too. The C library took those for the configuration,
saw no change, and read the file again: 5 s a server. And names were looked up in turn, under one deadline.

**Fix.** The numbers are cleared first. Each host is looked up once, and all of them side by side.

**Test.** `SilentResolverTimed.ThatHasASecondServerFailsNoCallHoweverManyNamesThatHas` in tests/registry, which fails without the fix.
