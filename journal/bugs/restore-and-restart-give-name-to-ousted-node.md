# A restore of etcd and then a restart gave a living holder's name to a node that was ousted long before

**Status:** fixed.

**Found by** independent testing of the fixes to names in etcd.

**How it showed.** An ousted agent still ran. Its successor died, and a third took the name. Etcd was restored from a backup that had the dead one,
and soon restarted. About half of the names went to the first agent.

**Cause.** The holder [took the dead node for a successor](second-restore-ousts-the-living-holder.md), so it waited as long as the ousted one, and they raced.

**Fix.** The same as there.

**Test.** `RestoredPredecessor.IsNotTakenForASuccessorAfterARestart` in tests/registry, which fails without the fix.
