# A released claim in a backup ousted the node that had the name

**Status:** fixed.

**Found by** an independent model that tested names in etcd.

**How it showed.** A node was replaced, and its successor stopped. It woke and registered again. A restore then brought back the successor's claim, which ousted it, and nobody had the name.

**Cause.** The replaced node had been let back in with its old generation, so the order of claims no longer told who held the name.

**Fix.** It is [not let back in](x09-replaced-engine-takes-its-name-back.md). It hears at once that its claim has ended, and a fresh claim is later than any in a backup. So the scene as it was found no longer gets to its restore.

**Test.** `Succession.AReleasedClaimEndsAnEarlierOneAndBarsNoNewOne` in tests/registry.
