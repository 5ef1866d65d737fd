# The first write to a Mooncake engine of the last release fails at a round trip of 20 ms

**Status:** open.

**Found by** independent testing of the Mooncake engine.

**How it showed.** With etcd and no fault, an upgraded sender's first write to each engine of the last release gave -1,
though the memory had been registered over a second before. That was so in 5 of 5 at each of 20, 30 and 40 ms to the
peers and etcd, and in none at 15 ms or with upgraded peers.

**Cause.** `look` in _search.py calls `Registry.connect` three times in turn, each with a request to etcd and a
handshake, before the table is read. A first write so takes about 27 round trips, where it took 12, and `_is_old_enough`
allows an older engine half a second from the start of the call.

It came with 8b314a0, the fix by which the engine reaches only a node that has claimed the peer's name. 083a30c and
a585486 succeed at 40 ms.

**Fix.** None. Nothing has been tried yet.

**Test.** No test: it needs a build of the last release.
