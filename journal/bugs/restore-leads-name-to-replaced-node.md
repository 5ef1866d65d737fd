# After etcd loses data, a name can lead to a replaced node that still runs

**Status:** fixed in part: not for a new registry while the successor can reach neither etcd nor the old node.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** A node is replaced, and etcd is restored to before that. The old node renews, and `connect` reaches it until the successor is back in touch with etcd. The manual has [all three cases](../../docs/internals/names.md#what-no-registry-can-promise).

**Cause.** Only the successor then knows of its claim.

**Fix.** [Several cases were closed](../what-etcd-forgets.md). In this one the old node and etcd see just what they would if there had been no successor, so to refuse would also refuse every holder after a restore. Stop a node that has been replaced.

A registry now remembers for a day the latest claim that it has connected to, and gives `try_again` for an earlier one, unless that [has been made since](corrected-clock-misleads-reached-claims.md). A successor that reaches [a full etcd](full-restored-etcd-leads-name-to-replaced-node.md) stops its predecessor too.

**Cost.** If the successor has gone for good, such a registry refuses the old node until that is restarted.

**What is left.** A longer wait for the successor moves the bound, and nothing bounds a partition. Nothing helps a new sender while the successor is cut off from everyone, since no process that can be reached then knows of the claim.

**The successor tells the old node** while it cannot renew. Two prototypes ran twice each, with real agents and a restored etcd that the successor could not reach.

| The old node | Adds that reached it, of a new registry's five | A standby then |
|---|---|---|
| Is not told (one run) | 5 | Was refused |
| Ends its claim | 0 | Took the name from the living successor |
| Stays unsure | 0 | Was refused |

The last [has been finished](../notices-to-a-predecessor.md). Later holders now [warn that node too](../notices-to-a-predecessor.md#a-backup-from-before-several-claims), which is also where the argument against ending its claim is.

**Test.** `Succession.ARegistryThatHasReachedASuccessor…` and the next, in tests/registry, fail without the fix, as does `ASuccessorWithoutEtcd.KeepsItsPredecessorUnsure…` and the next. `NamesKnownIssue.ARestoreLeads…` shows what is left.
