# After a restore of etcd, transfers to a living Mooncake peer fail for some seconds

**Status:** open.

**Found by** independent testing of the operator's tools.

**How it showed.** The backup had the peer's dead predecessor. Three or four writes in a row gave -1, over 6 to 8 s, though the sender was connected to the peer and every lane worked.

**Cause.** Etcd gives the name to another address, and the peer's claim is refused until that entry's lease has missed two renewals and its address has been silent for two seconds.
Meanwhile the sender treats the peer as ousted, and dials the dead process.

**Fix.** None has been built. The sender could stay with the peer whenever the entry's node is silent, or its revision is older. But a living successor that the sender cannot reach looks just the same, after
etcd has lost its data, and writes meant for that one would then [land in the wrong process](mooncake-name-stays-with-ousted-process.md). An error for some seconds is the lesser harm.

**Test.** tests/known/restored-predecessor-fails-a-mooncake-peer, which is expected to fail.
