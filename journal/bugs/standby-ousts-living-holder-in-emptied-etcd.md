# A standby ousted the living holder when etcd returned empty

**Status:** fixed in part: not if the holder's lease is over a minute, or twice the claimant's.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** The standby had the name, and the holder `access_denied` for good.

**Cause.** A name with no entry and no record was taken at once, up to one renewal before its holder looked.

**Fix.** A vacant name is taken only once etcd has had its leader for as long as a holder takes to look dead. A registry that was refused also asks that holder again. See [the design](../what-etcd-forgets.md).

**What is left.** A claimant that has never met the holder goes by its own lease, and by etcd's start. A holder that takes longer than that to return loses the name. The wait is 7 s at most, so that is possible with a lease of over a minute. A first version waited up to a minute, which held up the first agent of a new cluster for as long.

**Cost.** One more request for a claim. The first in a new etcd waits 3 s by default, and so may one just after an election.

**Test.** `NewEtcd.KeepsAClaimantWaitingForHoldersThatItHasLost` and `Succession.AStandbyAsksTheHolderThatEtcdHasForgotten` in tests/registry.
`NamesKnownIssue.AStrangerTakes…` there shows what is left.
