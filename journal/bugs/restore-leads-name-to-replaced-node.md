# After etcd loses data, a name can lead to a replaced node that still runs

**Status:** open.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** A node is replaced, and etcd is restored to before that. The old node renews, and `connect` reaches it until the successor is back in touch with etcd. The manual has [all three cases](../../docs/internals/names.md#what-no-registry-can-promise).

**Cause.** Only the successor then knows of its claim.

**Fix.** [Several cases were closed](../what-etcd-forgets.md). In this one the old node and etcd see just what they would if there had been no successor, so to refuse would also refuse every holder after a restore. Stop a node that has been replaced.

**Test.** `NamesKnownIssue.ARestoreLeads…` in tests/registry.
