# `connect` by name reached a restarted agent before it had published its region

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** An agent with fixed ports was killed and restarted. `connect` returned as soon as it
listened, and `lookup` gave `not_found`.

**Cause.** The dead agent's entry had the same text, and whoever had those ports was taken for the named node.

**Fix.** That of [name-leads-to-another-node](name-leads-to-another-node.md): a node answers to a name only
once it has claimed it, which the agent does last. By bare address, a node can still be asked before it has
published anything.

**Test.** `PortsThatChangeHands.AnEndpointThatWasConnectedByNameReachesOnlyANodeOfThatName` and
`RegisteredAgent.ShowDoesNotTakeAnotherNodeOnItsPortsForIt` in tests/registry, which fail without the fix.
