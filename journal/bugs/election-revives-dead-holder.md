# An election in etcd passed for a dead node's renewal

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** The successor exited, saying that the holder `does not answer this node, but renews its
lease`.

**Cause.** A new leader gives every lease its full time again, and one rise in the time left was taken for a
renewal.

**Fix.** It takes two rises within one term.

**Cost.** A claim is refused one renewal later if the holder lives but cannot be reached.

**Test.** `OutageOfOneMember.AnElectionDoesNotPassForADeadHoldersRenewal` in tests/registry, which fails
without the fix.
