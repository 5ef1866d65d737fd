# A standby ousted a living holder if a restored etcd came within reach late

**Status:** fixed in part: not if the name's keys are deleted by hand.

**Found by** an independent model that tested names.

**How it showed.** Eight standby agents were restarted each second. They took three or four of the names if clients reached a restored etcd 6 s after its election, and four or five after `etcdctl del --prefix`.

**Cause.** [The wait for forgotten holders](standby-ousts-living-holder-in-emptied-etcd.md) counted from the election, which tells neither when holders could first get through, nor of a deletion.

**Fix.** It counts from the first claimant under this leader, which renews a second lease with no key. An election makes the two leases equal again.

**What is left.** A name whose keys are all deleted by hand can be taken until its holder next looks, which is half a lease at most. A missing `generation` key would tell of it, but the first holder to return hides that, and a new prefix looks the same. To have every vacant name wait is sound, but would cost each first claim 6 s. A lease with no key, whose id is a hash of the name, would outlast the deletion and so tell of it, for one more request and lease in each claim. None of these was built.

**Cost.** One more request for a claim. The first claim of a vacant name under each leader waits about 3 s, however late it comes.

**Test.** `NewEtcd.KeepsItsFirstClaimantWaitingHoweverLateThatGetsThrough` in tests/registry. `NamesKnownIssue.AStrangerTakesALivingHoldersNameWhoseKeysWereAllDeleted` there shows what is left.
