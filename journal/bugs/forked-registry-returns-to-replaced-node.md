# In a forked child, a registry went back to a replaced node

**Status:** fixed.

**Found by** an independent model that tested [the registry's memory of successors](restore-leads-name-to-replaced-node.md).

**How it showed.** A child connected to a successor by a C++ `Registry` that its parent had opened. After a restore of etcd, all four of its adds by name reached the replaced agent.

**Cause.** In a child the registry remembered nothing, since it might have inherited a lock as taken. The same went for the holders that it had been refused for.

**Fix.** Both locks are taken only while forks are held off, so a child keeps what its parent knew, and adds to it.

**Test.** `ReachedClaims.AndLastHoldersAreKeptInAForkedChild` in tests/registry.
