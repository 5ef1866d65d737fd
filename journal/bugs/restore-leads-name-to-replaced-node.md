# After etcd loses data, a name can lead to a replaced node that still runs

**Status:** open.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** A node is replaced, and etcd is restored to before that. The old node renews, and `connect` reaches it until the successor is back in touch with etcd. The manual has [all three cases](../../docs/internals/names.md#what-no-registry-can-promise).

**Cause.** Only the successor then knows of its claim.

**Fix.** [Several cases were closed](../what-etcd-forgets.md). In this one the old node and etcd see just what they would if there had been no successor, so to refuse would also refuse every holder after a restore. Stop a node that has been replaced.

**Attempts to refute it.** An independent model tried three. A longer wait for the successor moves the bound, and nothing bounds a partition. The successor could keep telling the old node, and senders could remember the highest generation that they have seen.
Each of those would close some runs, and neither has been written. Neither helps a new sender while the successor is cut off from everyone, since no process that can be reached then knows of the claim.

**Test.** `NamesKnownIssue.ARestoreLeads…` in tests/registry.
