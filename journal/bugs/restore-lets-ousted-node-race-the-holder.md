# After a restore of etcd, a node that had lost its name two holders ago could take it from the living one

**Status:** fixed.

**Found by** independent testing of the fixes to names in etcd.

**How it showed.** An ousted agent ran on. Its successor died, and a third took the name. Etcd was restored from a backup that had the dead
one. For one or two names in eight, the first agent then had the name for good.

**Cause.** On finding [a later holder dead](restore-after-empty-etcd-hides-live-node.md), a node forgot that it had been ousted. So it did not
[give way](restore-gives-the-name-to-an-ousted-node.md), and raced the living holder to the same verdict.

**Fix.** It forgets that only if it has seen no successor live since it last had the name.

**Test.** The end of `Names.ANodeThatHasSeenItsSuccessorLiveLeavesItTheNameThroughAPause` in tests/registry, which fails without the fix.
