# With a limit on its lookups, `resolve` failed living peers

**Status:** fixed. [That limit](dns-outage-overruns-etcd-timeout.md) was undone.

**Found by** independent testing of the limit, twice.

**How it showed.** With the first of two name servers down, half of all calls gave `peer_failed`. Once that was mended, every `stile show` still failed
with two servers that each took 1.2 s, or with a dead first server and a name in the third domain of the `search` list.

**Cause.** The first time, a thread inherited another's resolver settings, and names were looked up in turn. The second time, the limit itself: the C library tries
servers and domains one after another, so a lookup that succeeds can take any number of seconds, and a command has no next call for a late answer.

**Fix.** `resolve` waits for the system's resolver again.

**Cost.** A silent name server makes it late again.

**Test.** None of its own. tests/known/resolve-waits-for-a-silent-name-server shows that there is no limit.
